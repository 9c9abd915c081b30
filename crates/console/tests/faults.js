// The badge and the list of processes, through one real fault after another.

import assert from "node:assert/strict";
import { inConsole } from "./open.js";

await inConsole(async ({ page, see, shoot, signIn, cause, settings: { token } }) => {
  const state = (name, word) => see(`#nodes tr[data-name="${name}"] .pill`, new RegExp(`^${word}$`));
  const says = (text) => see("header .pill", text);
  const isWell = () => see("#health.good", "All nodes serving");
  const staysAlarmed = async () => {
    for (let look = 0; look < 20; look++) {
      assert.equal(await page.locator("#health").getAttribute("class"), "pill bad");
      await page.waitForTimeout(250);
    }
  };
  await signIn(token);
  await isWell();
  await see("#nodes", /standby.*standby/);
  await see("#nodes", "leading");

  await cause("hang the bucket");
  await says("The bucket fails");
  await staysAlarmed();
  await cause("write");
  await says("not saving writes");
  await shoot("bucket-hung");
  await cause("heal");
  await isWell();

  await cause("stop node3");
  await see("#node-summary", /^3 in 1 region$/);
  await isWell();

  await cause("kill a standby");
  await says(/coordinator\d is dead/);
  page.once("dialog", (dialog) => dialog.accept());
  await page.getByRole("button", { name: "Forget" }).click();
  await isWell();

  await cause("kill node0");
  await state("node0", "dead");
  await cause("pause node1");
  await says("2 of 3 nodes are dead");
  await page.reload();
  await says("2 of 3 nodes are dead");
  await staysAlarmed();
  await shoot("two-dead");
  await cause("resume node1");
  await state("node1", "serving");

  await cause("kill the coordinators and node1");
  for (const isFresh of [false, true]) {
    if (isFresh) await page.reload();
    await says("No coordinator answers");
    await says("2 of 2 coordinators are dead");
    await state("node0", "dead");
    await state("node1", "not answering");
    await state("node2", "answering");
    await see("#tenants button", "dev");
    await see("#deployments button", "chat");
  }
  await shoot("no-coordinator");

  await cause("pause node2");
  await says("No answer from this node");
  await state("node2", "unknown");
});
