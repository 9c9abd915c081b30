// One buyer goes through the waiting room, and buys. Arguments: the browser, the cluster file, and a folder for screenshots.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";

const [executablePath, cluster, screenshots] = process.argv.slice(2);
const [{ url }] = JSON.parse(readFileSync(cluster, "utf8")).nodes;
const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1100, height: 820 } });
const errors = [];
page.on("pageerror", (error) => errors.push(error));

await page.goto(url);
await page.getByText("It is your turn").waitFor();
await page.getByRole("link", { name: "Block 2 720 free" }).click();
await page.getByTitle("Stalls, row C, seat 7: free").click();
await page.getByRole("button", { name: "Buy" }).click();
await page.getByText("These seats are yours").waitFor();

await page.goto(url);
await page.getByRole("link", { name: "Block 2 719 free" }).waitFor();
await page.screenshot({ path: `${screenshots}/big-sale.png` });

assert.deepEqual(errors, []);
await browser.close();
