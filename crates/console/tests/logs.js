// Searches a tenant's logs in Chromium, with that tenant's token. The cluster test `monitoring::console` has made them.

import assert from "node:assert/strict";
import { inConsole } from "./open.js";

await inConsole(async ({ page, see, shoot, settings: { url, token, tenantsToken, ray } }) => {
  const signIn = async (text) => {
    await page.getByLabel("Token").fill(text);
    await page.keyboard.press("Enter");
  };
  const search = async (label, text, progress) => {
    await page.getByLabel(label).fill(text);
    await page.keyboard.press("Enter");
    await see("#progress", progress);
  };
  await page.goto(`${url}/console/logs.html`);
  await signIn("wrong");
  await see("#refusal", "not accepted");
  await signIn(tenantsToken);
  await see("#progress", "the newest 100");
  assert.deepEqual(await page.locator("select option").allTextContents(), ["acme"]);
  await page.getByRole("button", { name: "Show older ones" }).click();
  await see("#progress", "123 results");

  await search("Status", "5xx", /^1 result$/);
  await page.getByRole("button", { name: ray }).click();
  await see("#progress", /^3 results$/);
  await see("#entries", "at checkOut");
  await see("#entries", "<img src=x>");
  assert.equal(await page.locator("main img").count(), 0);
  await shoot("logs");
  await search("Text", "RANGEerror", /^1 result$/);
  await search("Function", "other", /^0 results$/);
  await page.getByLabel("Function").fill("shop");
  await page.getByLabel("To, UTC").fill("2020-01-01T00:00");
  await search("Ray", "", /^0 results$/);

  await page.getByRole("button", { name: "Sign out" }).click();
  await signIn(token);
  await see("#progress", "the newest 100");
  await page.getByLabel("Tenant").selectOption("dev");
  await see("#progress", /^0 results$/);
});
