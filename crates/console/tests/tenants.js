// Among 60 tenants, `zulu` has a function that fails and one that computes. `dev` has one that writes three times.

import assert from "node:assert/strict";
import { inConsole } from "./open.js";

await inConsole(async ({ page, see, shoot, signIn, settings: { token } }) => {
  await signIn(token);
  await see("#health.bad", /\d+% of requests fail/);
  await see("#tenants tbody tr:first-child:has(.bad)", "zulu");
  await see("#functions tbody tr:first-child:has(.bad)", "zulu / broken");
  await page.getByLabel("Order of functions").selectOption("By CPU");
  await see("#functions tbody tr:first-child", "zulu / busy");

  // Each of the three puts takes 200 ms.
  const writes = page.locator(".plot", { hasText: "Write request" }).locator(".now");
  await writes.filter({ hasText: /\d m?s p50.*\d ms a put/ }).waitFor();
  await writes.filter({ hasText: /([6-9]\d\d ms|\d s) p50[12]\d\d ms a put/ }).waitFor();

  await see("#phases thead", /Typical: ([6-9]\d\d ms|\d\.\d s)/);
  await see("#phases tbody tr", /^Gate: .*(\d{3} ms|\d s)/);
  await see("#culprits tbody tr:first-child", /^node\d/);

  const rows = page.locator("#tenants tbody tr");
  assert.equal(await rows.count(), 50);
  await page.getByRole("button", { name: "These are 50 of 60. Show all" }).click();
  assert.equal(await rows.count(), 60);

  // Each press outlasts several redraws, during which the tenants' figures change.
  for (const name of ["dev", "tenant-57", "zulu"]) {
    await page.locator("#tenants").getByRole("button", { name, exact: true }).click({ delay: 2500 });
    assert.equal(await page.locator("#deployment-summary").textContent(), `of ${name}`);
  }
  await page.locator("#deployments").getByRole("button", { name: "broken" }).click({ delay: 2500 });
  await see("#history tbody tr:first-child", "current");
  const versions = await page.locator("#history code").allTextContents();
  assert.equal(new Set(versions).size, 3);
  await see('#deployments tr[data-name="zulu/broken"]', versions[0]);
  await see("#usage-summary", "of zulu");
  await see("#usage tbody tr:first-child td:nth-child(2)", /^[1-9]/);
  await page.getByLabel("Period of usage").selectOption("This month");
  await see("#usage tbody tr:first-child td:first-child", /^\d{4}-\d\d-\d\d 00:00$/);
  await shoot("failing-tenant");

  await page.locator("#tenants").getByRole("button", { name: "dev", exact: true }).click();
  await see("#past-summary", /^for dev, whose history takes \d/);
  await see("#past tbody tr", /Class\d{4}-.*leasehold revert --tenant dev --namespace \w+\/\w+ --at/);
});
