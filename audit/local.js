// The whole audit on one machine: starts a cluster, records under faults, and checks. Needs `minio` on PATH.

import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { ANNEX_FAULTS, DISK_FAULTS, FAULTS, GENTLE, HINDERS_ALL, THREE_NODES, UNBOUNDED, upgrade, WIDE } from "./faults.js";
import { Hosts } from "./hosts.js";
import { descendants, Rig, signal } from "./rig.js";

const text = (fallback) => ({ type: "string", default: fallback });
const flag = { type: "boolean" };
const options = { binary: text("target/debug/leasehold"), "upgrade-from": text(""), seconds: text(""), rate: text("200"), faults: text("."), part: text("1/1"), namespaces: flag, crowded: flag, keep: flag };
const { values: settings } = parseArgs({ options });
const here = fileURLToPath(new URL(".", import.meta.url));

/** Namespaces have no way to npm, so a small cluster outside them installs workerd and Wrangler, if the cache lacks them. */
async function install(binary) {
  const data = mkdtempSync(`${tmpdir()}/leasehold-install-`);
  const dev = spawn(resolve(binary), ["dev", `${here}worker`, "--nodes=1", "--coordinators=1", "--port=0", `--data=${data}`], { stdio: ["ignore", "ignore", "pipe"] });
  const [ended, output, served] = [once(dev, "exit"), dev.stderr.toArray(), () => existsSync(`${data}/cluster.json`)];
  while (dev.exitCode === null && dev.signalCode === null && !served()) await sleep(50);
  const hasServed = served();
  dev.kill("SIGTERM");
  await ended;
  rmSync(data, { recursive: true, maxRetries: 20 });
  if (!hasServed) throw new Error(`${binary} could not install workerd and Wrangler, or deploy with them:\n${Buffer.concat(await output)}`);
}

// Its hosts, bridge and mounts are out of everyone else's sight, and end with it.
if (settings.namespaces && !process.env.AUDIT_UNSHARED) {
  for (const binary of [settings["upgrade-from"], settings.binary].filter(Boolean)) await install(binary);
  process.exit(spawnSync("unshare", ["--net", "--mount", ...process.argv], { stdio: "inherit", env: { ...process.env, AUDIT_UNSHARED: "1" } }).status ?? 1);
}
const CALM_MS = 20_000;
const [binary, folder] = [resolve(settings.binary), mkdtempSync(`${tmpdir()}/leasehold-audit-`)];
const rig = new (settings.namespaces ? Hosts : Rig)(resolve(settings["upgrade-from"] || binary), folder);
const shuffled = (items) => items.map((item) => [Math.random(), item]).sort((a, b) => a[0] - b[0]).map(([, item]) => item);
const all = (role) => rig.members.filter((member) => member.role === role);

process.on("exit", () => signal(descendants(process.pid).map(({ pid }) => pid), "SIGKILL"));
for (const name of ["SIGINT", "SIGTERM"]) process.on(name, () => process.exit(130));

async function run(program, args) {
  const [code] = await once(spawn(program, args, { stdio: ["ignore", "ignore", "inherit"], env: { ...process.env, ...rig.keys } }), "exit");
  if (code !== 0) throw new Error(`${args.join(" ")} failed; the logs and the record are in ${folder}`);
}

console.log(`Starting in ${folder}`);
// With more sockets than descriptors, nodes lend connections to their annexes.
if (settings.crowded) rig.wrapper = ["prlimit", "--nofile=1500"];
await rig.prepare();
await rig.startStore();
await Promise.all(["coordinator", "coordinator", "node", "node", "node", "node"].map((role) => rig.add(role)));
const [cluster, record, tenants] = [`${folder}/cluster.json`, `${folder}/record.jsonl`, ["one", "two"]];
await run(rig.binary, ["cluster-file", cluster, `--admin-url=http://${all("node")[0].admin}`]);
for (const tenant of tenants) {
  await run(rig.binary, ["tenant", "create", tenant, `--cluster=${cluster}`]);
  await run(rig.binary, ["deploy", `${here}worker`, `--tenant=${tenant}`, `--cluster=${cluster}`]);
}

const recorder = spawn(process.execPath, [
  `${here}record.js`,
  `--nodes=${all("node").map((node) => node.address)}`,
  `--admins=${all("node").map((node) => node.admin)}`,
  `--hosts=${tenants.map((tenant) => `audit.${tenant}.localhost`)}`,
  `--seconds=${Number(settings.seconds) + 3600}`,
  `--rate=${settings.rate}`,
  `--crowd=${settings.crowded ? 350 : 0}`,
  `--witness=${rig.witness}`,
  `--out=${record}`,
  `--cluster=${cluster}`,
  '--deploy="$BINARY" deploy "$WORKER" --tenant=one -- --var "VERSION:$VERSION"',
], { stdio: ["ignore", "pipe", "inherit", "ipc"], env: { ...process.env, BINARY: rig.binary, WORKER: `${here}worker`, LEASEHOLD_CLUSTER: cluster } });
const recorded = once(recorder, "exit");
await Promise.race([once(recorder.stdout, "data"), recorded]);
if (recorder.exitCode !== null) throw new Error(`the recorder could not start; the logs are in ${folder}`);
rig.order = (...order) => recorder.connected && (recorder.send(order), Promise.race([once(recorder, "message"), recorded]));

const start = performance.now();
const elapsed = () => (performance.now() - start) / 1000;
const { notes } = rig;
const promisedLess = /\b0\.1\.0\b/.test(spawnSync(rig.binary, ["--version"]).stdout);
async function inflict(name, fault) {
  const [nodes, from] = [shuffled(all("node")), Date.now()];
  console.log(`${elapsed().toFixed(1).padStart(6)} s  ${name} (${nodes[0].name}, ${nodes[1].name})`);
  await fault(rig, nodes, shuffled(all("coordinator")));
  const healthy = WIDE.test(name) ? [] : nodes.slice(THREE_NODES.test(name) ? 3 : 2);
  const [spared, owners] = [healthy.map((node) => node.address), HINDERS_ALL.test(name) ? [] : healthy.map((node) => node.name)];
  notes.push({ type: "fault", name, from, to: Date.now(), spared, owners, unbounded: UNBOUNDED.test(name), gentle: GENTLE.test(name), upgrade: fault === upgrade && promisedLess });
  const ended = rig.members.find((member) => !rig.family(member).length);
  if (ended) throw new Error(`${ended.name} ended by itself; its log is in ${folder}`);
}

await sleep(CALM_MS);
if (rig.binary !== binary) {
  rig.binary = binary;
  await inflict("a rolling upgrade", upgrade);
}
const faults = { ...FAULTS, ...(settings.namespaces && DISK_FAULTS), ...(settings.crowded && ANNEX_FAULTS) };
const [part, parts] = settings.part.split("/").map(Number);
const chosen = Object.keys(faults).filter((name, index) => new RegExp(settings.faults).test(name) && index % parts === part - 1);
// Each fault once, or over and over for `--seconds`.
for (let left = shuffled(chosen); (await sleep(5000), settings.seconds ? chosen.length && elapsed() < settings.seconds : left.length); ) {
  if (!left.length) left = shuffled(chosen);
  const name = left.pop();
  await inflict(name, faults[name]);
}
console.log(`Faults not reached: ${chosen.filter((name) => !notes.some((note) => note.name === name)).join("; ") || "none"}`);
await sleep(CALM_MS).then(() => recorder.kill("SIGUSR2"));
await recorded;
appendFileSync(record, notes.map((note) => `${JSON.stringify(note)}\n`).join(""));
for (const member of [...rig.members, { child: rig.minio }]) await rig.kill(member);
await rig.close();
if (spawnSync(process.execPath, [`${here}check.js`, record, "--doctor"], { stdio: "inherit" }).status !== 0) {
  console.error(`The audit failed; the logs and the record are in ${folder}`);
  process.exit(1);
}
if (!settings.keep) rmSync(folder, { recursive: true, maxRetries: 20 });
process.exit(0);
