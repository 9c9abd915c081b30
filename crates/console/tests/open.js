// Opens the console in Chromium for a script that the cluster test `monitoring` runs. The script's one
// argument is JSON. It has the test cause a fault by printing the fault's name, and reads a line once that is done.

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

export async function inConsole(script) {
  const settings = JSON.parse(process.argv[2]);
  const { executablePath, url, screenshots } = settings;
  const args = ["--disable-background-networking", "--disable-component-update", "--disable-sync", "--disable-quic"];
  const browser = await chromium.launch({ executablePath, args });
  const input = createInterface({ input: process.stdin });
  const lines = input[Symbol.asyncIterator]();
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  const shoot = (name) => page.screenshot({ path: `${screenshots}/${name}.png`, fullPage: true });
  try {
    page.setDefaultTimeout(60_000);
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("console", (message) => problems.push(message.text()));
    page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
    const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
    const signIn = async (text) => {
      await page.getByLabel("Operator's token").fill(text);
      await page.keyboard.press("Enter");
    };
    const cause = async (fault) => {
      console.log(fault);
      await lines.next();
    };
    await page.goto(url);
    await script({ page, see, shoot, signIn, cause, settings });
    assert.deepEqual(problems.filter((text) => !/401|willReadFrequently/.test(text)), []);
  } catch (error) {
    await shoot(`failed-${process.pid}`);
    throw error;
  } finally {
    input.close();
    await browser.close();
  }
}
