// Two buyers use the seat picker. Arguments: the browser, the cluster file, and a folder for screenshots.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";

const [executablePath, cluster, screenshots] = process.argv.slice(2);
const [{ url }] = JSON.parse(readFileSync(cluster, "utf8")).nodes;
const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
const errors = [];

async function buyer() {
  const page = await browser.newPage({ viewport: { width: 1100, height: 820 } });
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(url);
  return page;
}
const seat = (page, number, state) => page.getByTitle(`Stalls, row C, seat ${number}: ${state}`);

const [ann, bob] = [await buyer(), await buyer()];
for (const number of [7, 8]) {
  await seat(ann, number, "free").click();
  await seat(ann, number, "yours").waitFor();
}
assert.ok(await seat(bob, 8, "held").isDisabled());
await seat(bob, 12, "free").click();
await seat(ann, 12, "held").waitFor();
await ann.screenshot({ path: `${screenshots}/tickets.png` });

await ann.getByRole("button", { name: "Buy" }).click();
await ann.getByText("These seats are yours").waitFor();
await seat(bob, 7, "sold").waitFor();
await seat(bob, 12, "yours").click();
await seat(ann, 12, "free").waitFor();

assert.deepEqual(errors, []);
await browser.close();
