// Kills the node that holds the ticket shop's seats under `leasehold dev`, and says where to find them.
//
//     node examples/kill-owner.js [LEASEHOLD] [CLUSTER_FILE]

import { spawnSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { basename } from "node:path";

const BUILT = "target/release/leasehold";
const [leasehold = existsSync(BUILT) ? BUILT : "leasehold", file = ".leasehold/cluster.json"] = process.argv.slice(2);

const question = ["object", "--cluster", file, "--namespace", "tickets/SeatMap", "--name", "opening-night", "--json"];
const answer = spawnSync(leasehold, question, { encoding: "utf8" });
if (answer.status !== 0) {
  console.error(answer.error?.message ?? answer.stderr.trim());
  process.exit(1);
}
const name = JSON.parse(answer.stdout).node;

/** @type {{ url: string, pid: number, data_dir: string }[]} */
const nodes = JSON.parse(readFileSync(file, "utf8")).nodes;
const [owner] = nodes.filter((node) => basename(node.data_dir) === name);
process.kill(owner.pid, "SIGKILL");
console.log(`Killed ${name} (${owner.url}), which held the seats.`);

for (const { url } of nodes.filter((node) => node !== owner)) {
  if (await fetch(`${url}/health`).catch(() => false)) console.log(`They are still held at ${url}`);
}
