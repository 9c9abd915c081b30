// Reads every key of a record from a cluster that was restored from a backup, and prints the answers as more events.
//
// A backup has every write that was confirmed before it began. So each answer counts as a read that lasted as long as the backup did.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { send } from "./client.js";
import { finalReads } from "./workload.js";

const PATIENCE_MS = 120_000;
const text = { type: "string" };
const { values: settings } = parseArgs({ options: { record: text, node: text, from: text, to: text } });
const [from, to] = [Number(settings.from), Number(settings.to)];
if (!settings.record || !settings.node || !(from < to)) {
  console.error(`node testing/audit/drill.js --record FILE --node HOST:PORT --from MS --to MS >> NOTES
  --record FILE   a record, which may still be growing
  --node          a node of the restored cluster
  --from, --to    when the backup began and ended, in Unix milliseconds by the recorder's clock`);
  process.exit(2);
}

// The last line may be unfinished. A subject that a change has shut off can't be read.
const events = readFileSync(settings.record, "utf8").split("\n").slice(0, -1).map((line) => JSON.parse(line));
const [reads, deadline] = [finalReads(events.filter((event) => !event.closable && !event.final)), Date.now() + PATIENCE_MS];

async function read(call) {
  let answer;
  while (!(answer = await send(settings.node, call)).ok && Date.now() < deadline) await sleep(300);
  const view = answer.tokens && { n: answer.tokens.length, last: answer.tokens.at(-1) ?? null };
  console.log(JSON.stringify({ type: answer.ok ? "call" : "unreadable", ...call, ...answer, ...view, node: "restored", restored: true, final: true, from, to }));
}

await Promise.all(Array.from({ length: 16 }, async () => {
  while (reads.length) await read(reads.pop());
}));
