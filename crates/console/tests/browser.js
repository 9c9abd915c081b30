// Drives the console in Chromium, through a real failover. The cluster test `monitoring::the_console_*`
// starts the cluster and its load.

import assert from "node:assert/strict";
import { inConsole } from "./open.js";

await inConsole(async ({ page, see, shoot, signIn, cause, settings: { token, victim, markup } }) => {
  /** Whether some shard is drawn in this colour. */
  const mapHas = (colour) =>
    [...document.querySelectorAll("canvas")].some((canvas) => {
      const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
      return new Uint32Array(data.buffer).includes(colour);
    });
  const AMBER = 0xff32b2f0;

  await signIn("wrong");
  await see("#refusal", "not the operator's token");
  await shoot("sign-in");
  await signIn(token);

  await see("#health", "All nodes serving");
  await see("#node-summary", "6 in 3 regions");
  await see("#hottest", markup);
  assert.equal(await page.locator("main img").count(), 0);
  await see("#deployments", "tickets");
  await page.getByRole("button", { name: "globex" }).click();
  await see("#deployment-summary", "of globex");
  await see("#deployments", "chat");
  assert.deepEqual(await page.locator("#deployments td.fill div:first-child").allTextContents(), ["chat"]);
  await page.getByRole("button", { name: "globex" }).click();
  await page.locator("#deployments").getByRole("button", { name: "tickets" }).click();
  await see("#history", "current");
  await page.locator("canvas").first().hover();
  await see("#shard-detail", /shard \d+ · .+ · epoch \d+/);
  await page.mouse.move(0, 0);
  for (const plot of await page.locator(".plot").all()) {
    await plot.locator(".now b", { hasText: /[1-9]/ }).first().waitFor();
    assert.ok((await plot.locator("polyline").count()) > 0);
  }
  await shoot("calm");

  await cause("lose the victim");
  await page.waitForFunction(mapHas, AMBER, { polling: 100 });
  await shoot("failing");
  await see("#events", `${victim.name} has stopped renewing its lease`);
  await see("#events", /shards failed over to/);
  await see("#node-summary", "6 in 3 regions, 1 of them dead");
  await see("#health, #problems", `${victim.name} is dead`);
  assert.equal(await page.evaluate(mapHas, AMBER), false);
  await page.waitForTimeout(5000);
  await shoot("recovered");

  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth);
  await page.waitForTimeout(1500);
  await shoot("phone");
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByLabel("Operator's token").waitFor();
});
