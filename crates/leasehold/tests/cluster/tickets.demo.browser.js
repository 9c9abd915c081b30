// The README's demo, by a hasty buyer. Arguments: the browser, the cluster file, a folder for screenshots, and `leasehold`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { chromium } from "playwright-core";

const [executablePath, cluster, screenshots, leasehold] = process.argv.slice(2);
const { nodes } = JSON.parse(readFileSync(cluster, "utf8"));
const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
const buyer = await browser.newContext({ viewport: { width: 1100, height: 820 } });
const errors = [];
buyer.on("weberror", (error) => errors.push(error.error()));

async function tab(url) {
  const page = await buyer.newPage();
  await page.goto(url);
  return page;
}
const seat = (page, number, state, section = "Stalls") => page.getByTitle(`${section}, row C, seat ${number}: ${state}`);
const listed = (page, id) => page.locator(`#${id} li`).allTextContents();

// A double click holds the seat once, whether or not the first click is answered before the second.
const first = await tab(nodes[0].url);
await seat(first, 7, "free").dblclick();
await seat(first, 7, "yours").waitFor();
await seat(first, 8, "free").click();
await seat(first, 8, "yours").hover();
await first.mouse.down({ clickCount: 2 });
await first.mouse.up({ clickCount: 2 });
assert.equal(await seat(first, 8, "yours").count(), 1);
assert.equal(await first.locator("#notice").textContent(), "");

// While every node is paused, the page says that it waits, and offers no seat of a section that it hasn't seen.
nodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
try {
  await seat(first, 9, "free").click();
  await seat(first, 9, "waiting").waitFor();
  await first.getByText("Holding your seat… The box office is not answering yet.").waitFor();
  await first.screenshot({ path: `${screenshots}/tickets-waiting.png` });
  await first.getByRole("button", { name: "Circle" }).click();
  assert.equal(await first.getByRole("button", { pressed: true }).textContent(), "Circle");
  assert.ok(await seat(first, 1, "loading", "Circle").isDisabled());
} finally {
  nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
}
await seat(first, 1, "free", "Circle").click();
await seat(first, 1, "yours", "Circle").waitFor();
const held = ["Stalls, row C, seat 7", "Stalls, row C, seat 8", "Stalls, row C, seat 9", "Circle, row C, seat 1"];
assert.deepEqual(await listed(first, "cart"), held);

// The buyer has a tab on each node, and clicks in the dead one's before moving on.
const tabs = await Promise.all(nodes.map(({ url }) => tab(url)));
await Promise.all(tabs.map((page) => seat(page, 7, "yours").waitFor()));
const script = `${import.meta.dirname}/../../../../examples/kill-owner.js`;
const said = execFileSync(process.execPath, [script, leasehold, cluster], { encoding: "utf8" });
const [dead, survivor] = said.match(/http:[^\s)]+/g);
const stranded = tabs[nodes.findIndex(({ url }) => url === dead)];
await seat(stranded, 10, "free").click();
await stranded.getByText("not answering").waitFor();

const second = await tab(survivor);
await seat(second, 7, "yours").waitFor();
await seat(second, 10, "yours").waitFor();
held.push("Stalls, row C, seat 10");
assert.deepEqual(await listed(second, "cart"), held);

// A purchase outlasts the next pick, and a reload.
await second.getByRole("button", { name: "Buy" }).dblclick();
await seat(second, 7, "bought").waitFor();
await seat(second, 12, "free").click();
await seat(second, 12, "yours").waitFor();
await second.reload();
await seat(second, 12, "yours").waitFor();
assert.deepEqual((await listed(second, "tickets")).toSorted(), held.toSorted());
assert.deepEqual(await listed(second, "cart"), ["Stalls, row C, seat 12"]);
await seat(second, 1, "free").waitFor();
await second.screenshot({ path: `${screenshots}/tickets-bought.png` });

assert.deepEqual(errors, []);
await browser.close();
