// Faults that overlap. Each leaves the cluster whole again, and takes the rig, its nodes in a random order, and its coordinators.
// One that makes calls of its own adds their answers to `rig.notes`.

import { once } from "node:events";
import { closeSync, fstatSync, openSync, readdirSync, readFileSync, readlinkSync, rmSync, writeSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { send } from "./client.js";
import { descendants, signal } from "./rig.js";
import { pick } from "./workload.js";

const runtimes = (node) => descendants(node.child.pid).filter(({ name }) => name.startsWith("workerd")).map(({ pid }) => pid);
const both = (...faults) => Promise.all(faults);
const after = (ms, fault) => sleep(ms).then(fault);

async function pause(pids, ms) {
  signal(pids, "SIGSTOP");
  await sleep(ms);
  signal(pids, "SIGCONT");
}

/** Pauses them for each of `lengths` in turn, with `gap` ms after each. */
async function stutter(pids, lengths, gap = 700) {
  for (const ms of lengths) await pause(pids, ms).then(() => sleep(gap));
}

async function cut(rig, pairs, ms) {
  await rig.sever(pairs);
  await sleep(ms);
  await rig.mend(pairs);
}

const from = (some, others) => some.flatMap((a) => others.map((b) => `${a.ip} ${b.ip}`));
const between = (some, others) => [...from(some, others), ...from(others, some)];
const STORE = { ip: "store" };

async function store(rig, treat, ms) {
  rig.treat = treat;
  await sleep(ms);
  rig.treat = () => ({});
}

const flaky = () => [{ reject: 503 }, { reject: 500 }, { lose: true }, { before: 700 }, { after: 700 }][Math.floor(Math.random() * 20)] ?? {};

async function crash(rig, member, ms, wipe = true) {
  await rig.kill(member, { wipe });
  await sleep(ms);
  await rig.start(member);
}

async function drain(rig, node) {
  if (node.child.kill("SIGTERM")) await once(node.child, "exit");
  await rig.start(node);
}

/** Cuts the leader off as a node's shards begin to move, and then leaves `waitUntil` work its time. */
async function drainAndCutLeader(rig, node, others) {
  const isReady = () => fetch(`http://${node.admin}/ready`).then((response) => response.ok, () => false);
  const cutLeader = async () => {
    while (await isReady()) await sleep(10);
    await after(Math.random() * 200, () => cut(rig, between([rig.leader], others), 8000));
  };
  await both(drain(rig, node), cutLeader());
  await sleep(20_000);
}

/** Changes the catalog through `node`, `ms` into a fault, and watches every node from before it until after. */
async function change(rig, node, ms, fault) {
  await rig.order("watch", rig.members.filter(({ role }) => role === "node").map(({ admin }) => admin));
  await sleep(1500);
  await both(fault(), after(ms, () => rig.order("change", node.admin)));
  await sleep(2000);
  await rig.order("undo");
}

/** Short pauses of three nodes strain the fleet, so that two of them outlast their leases in a silence of 6 s and are not expired. */
function changeInSilence(rig, [a, b, c, d], silence) {
  const pids = [a.child.pid, b.child.pid];
  return change(rig, d, 4800, async () => {
    await stutter([c.child.pid], [1700], 300);
    await stutter(pids, [2000]);
    await silence([a, b], pids);
  });
}

/** Alters each large file that a process holds open with no name, and says how many there were. */
function tamperWithScratch(pid) {
  let count = 0;
  try {
    for (const path of readdirSync(`/proc/${pid}/fd`).map((fd) => `/proc/${pid}/fd/${fd}`)) {
      if (!/\/(#\d+|etilqs_\w+) \(deleted\)$/.test(readlinkSync(path))) continue;
      const file = openSync(path, "r+");
      const { size } = fstatSync(file);
      if (size > 1e6) count += writeSync(file, "X", Math.floor(Math.random() * size));
      closeSync(file);
    }
  } catch (error) {
    if (!["ENOENT", "ESRCH"].includes(error.code)) throw error;
  }
  return count;
}

async function loseDisk(rig, node) {
  const ended = once(node.child, "exit");
  rmSync(node.data, { recursive: true, maxRetries: 20 });
  await Promise.race([ended, sleep(40_000)]);
  await crash(rig, node, 0);
}

/** Calls `change` with each local database of a node that still exists, and a way to write into it in place. */
function tamper(node, change) {
  for (let attempt = 0; ; attempt++) {
    try {
      for (const name of readdirSync(node.data, { recursive: true }).filter((file) => file.endsWith(".sqlite"))) {
        const path = `${node.data}/${name}`;
        const file = openSync(path, "r+");
        change(path, readFileSync(file), (bytes, at) => writeSync(file, bytes, 0, bytes.length, at));
        closeSync(file);
      }
      return;
    } catch (error) {
      if (error.code !== "ENOENT" || attempt === 20) throw error;
    }
  }
}

/** Restarts each process in turn on the rig's binary, while nodes die and pause. */
export async function upgrade(rig, nodes, coordinators) {
  for (const [index, member] of [...nodes, ...coordinators].entries()) {
    await drain(rig, member);
    await sleep(6000);
    // An old node's shards go to new ones, and a new one's to old ones.
    if (index === 1) for (const node of [nodes[0], nodes[3]]) await pause(rig.family(node), 6000).then(() => sleep(8000));
  }
}

/** These break what the promise of 15 s assumes. */
export const UNBOUNDED = /MinIO is killed|everything is killed/;

/** These stop no function's process by force, so `waitUntil` work must finish. */
export const GENTLE = /the leader loses|rolling upgrade/;

/** These may harm every node. Others harm their first two at most, or their first three. */
export const WIDE = /vanish|heap|scratch|MinIO|everything is killed|rolling upgrade/;
export const THREE_NODES = /two others|changes meet two/;

/** These fail the store's requests at random, so any object may wait. */
export const HINDERS_ALL = /flaky store/;

/** These need a disk for each node. */
export const DISK_FAULTS = {
  "a disk is full": async (rig, [a]) => {
    for (const end = Date.now() + 20_000; Date.now() < end; await sleep(100)) await rig.fill(a, true);
    await rig.fill(a, false);
  },
  "a disk hangs": async (rig, [a]) => {
    await rig.freeze(a, true);
    await sleep(22_000);
    await rig.freeze(a, false);
  },
};

export const ANNEX_FAULTS = {
  "one node's annexes are killed, and another's paused": (_rig, [a, b]) => {
    const annexes = (node) => descendants(node.child.pid).filter(({ parent, name }) => parent === node.child.pid && /^(exe|leasehold|annex)/.test(name)).map(({ pid }) => pid);
    console.log(`          ${annexes(a).length} and ${annexes(b).length} annexes`);
    signal(annexes(a), "SIGKILL");
    return pause(annexes(b), 20_000);
  },
};

export const FAULTS = {
  "a node loses power for 20 s": (rig, [a]) => crash(rig, a, 20_000),
  "a node hears nothing for 20 s": (rig, [a]) => cut(rig, from([...rig.members, STORE], [a]), 20_000),
  "no other process hears a node for 20 s": (rig, [a]) => cut(rig, from([a], rig.members), 20_000),
  "one node can't reach another for 20 s": (rig, [a, b]) => cut(rig, from([a], [b]), 20_000),
  "a node is cut off from the store for 20 s": (rig, [a]) => cut(rig, between([a], [STORE]), 20_000),
  "bytes change in two nodes' local files": async (_rig, [a, b]) => {
    for (const node of [a, b]) {
      tamper(node, (_path, bytes, write) => {
        const tokens = [...bytes.toString("latin1").matchAll(/[0-9a-f]{8}-\d/g)];
        for (let count = 0; count < Math.min(50, tokens.length); count++) write(Buffer.from("X"), pick(tokens).index);
      });
    }
    await sleep(10_000);
  },
  "a disk forgets its last writes": async (_rig, [a]) => {
    const before = new Map();
    tamper(a, (path, bytes) => before.set(path, bytes));
    await sleep(4000);
    tamper(a, (path, bytes, write) => before.has(path) && write(before.get(path).subarray(0, bytes.length), 0));
    await sleep(10_000);
  },
  "a control file is damaged, and the coordinators die with a node": async (rig, [a], coordinators) => {
    await both(...coordinators.map((member) => rig.kill(member)));
    const kind = pick(["/terms/", "/snapshots/", "/logs/"]);
    rig.damaged = pick(rig.controlFiles.filter((path) => path.includes(kind)).slice(kind === "/terms/" ? -1 : -2));
    console.log(`          ${rig.damaged}`);
    await both(...coordinators.map((member) => rig.start(member)), crash(rig, a, 12_000));
  },
  "puts land after their sender died": (rig, [a]) =>
    both(store(rig, (member) => (member === a ? { before: 2000 + Math.random() * 4000 } : {}), 1500), after(1400, () => crash(rig, a, 500))),
  "a node without the store's answers is paused while its runtimes go on": (rig, [a]) =>
    both(cut(rig, [`store ${a.ip}`], 3000), after(1000, () => pause([a.child.pid], 7000))),
  "a node wakes from a pause cut off from everything but clients": (rig, [a]) =>
    both(pause(rig.family(a), 6000), cut(rig, between([a], [...rig.members, STORE]), 11_000)),
  "two nodes and the store on one side, the coordinators on the other": (rig, [a, b, ...rest], coordinators) =>
    cut(rig, between([a, b], [...rest, ...coordinators]), 9000),
  "runtimes are paused while their node drains": (rig, [a]) => both(pause(runtimes(a), 7000), after(300, () => drain(rig, a))),
  "a node is killed as it drains": async (rig, [a]) => {
    a.child.kill("SIGTERM");
    await after(100 + Math.random() * 700, () => crash(rig, a, 1000, false));
  },
  "a node drains into one that is paused": (rig, [a, b]) => both(drain(rig, a), after(200, () => pause(rig.family(b), 6000))),
  "a node dies and another drains, on a flaky store": (rig, [a, b]) => both(store(rig, flaky, 10_000), after(1500, () => crash(rig, a, 4000)), after(3000, () => drain(rig, b))),
  "runtimes crash again and again, on a slow store": (rig, [a, b]) =>
    both(store(rig, () => ({ before: 150, after: 150 }), 7000), ...[1000, 3000, 5000].map((ms) => after(ms, () => signal([a, b].flatMap(runtimes), "SIGKILL")))),
  "the coordinators are paused in the middle of a failover": (rig, [a], coordinators) =>
    both(pause(rig.family(a), 10_000), ...coordinators.map(({ child }, index) => after(3000 + Math.random() * 500, () => pause([child.pid], 2000 + 3000 * index)))),
  "a node is cut off while no coordinator lives": (rig, [a], coordinators) =>
    both(...coordinators.map((member) => crash(rig, member, 4000)), after(1000, () => cut(rig, between([a], [...rig.members, STORE]), 11_000))),
  "pauses of about one lease": async (rig, [a, b]) => {
    for (const node of [a, b, a]) await pause([node.child.pid], 2700 + Math.random() * 1000);
  },
  "sleeping objects' files vanish": async (_rig, nodes) => {
    for (const node of nodes) tamper(node, (path) => path.includes("/objects/") && rmSync(path, { force: true }));
    await sleep(10_000);
  },
  "objects exhaust the heap that they share": (_rig, nodes) =>
    both(...nodes.map(({ address }, index) => after(index * 1500, () => send(address, { host: "audit.two.localhost", store: "cell", action: "exhaust", key: `greedy ${index}` })))),
  "a node loses its disk and lives": (rig, [a]) => loseDisk(rig, a),
  "two nodes lose their disks as crons begin": (rig, [a, b]) => after(61_000 - (Date.now() % 60_000), () => both(loseDisk(rig, a), loseDisk(rig, b))),
  "a node sleeps through the clean-up of its log, and wakes with only the store": (rig, [a]) =>
    both(pause(rig.family(a), 70_000), cut(rig, between([a], rig.members), 75_000)),
  "MinIO is killed, and a node with it": async (rig, [a]) => {
    await both(rig.kill({ child: rig.minio }), rig.kill(a, { wipe: true }));
    await after(3000, () => rig.startStore());
    await rig.start(a);
  },
  "the leader loses the store as a node drains": (rig, [a]) => drainAndCutLeader(rig, a, [STORE]),
  "the leader loses the nodes as one drains": (rig, nodes) => drainAndCutLeader(rig, nodes[0], nodes),
  // The short pause strains the fleet, so that the longer ones may be survived.
  "a node dies while two others keep falling silent": async (rig, [a, b, c]) => {
    const pids = [b.child.pid, c.child.pid];
    await stutter(pids, [2000, 4000]);
    await both(crash(rig, a, 20_000), stutter(pids, [4000, 4000]));
  },
  "two nodes keep pausing for 4 s, for 45 s": (_rig, [a, b]) => stutter([a.child.pid, b.child.pid], [2000, ...Array(9).fill(4000)]),
  // No silence lasts long enough to expire them.
  "two nodes keep pausing for 2.4 s, for 35 s": (_rig, [a, b]) => stutter([a.child.pid, b.child.pid], Array(13).fill(2400), 300),
  "bytes change in the scratch files of large sorts": async (rig, nodes) => {
    for (const [index, { address }] of nodes.entries()) {
      const [pids, note] = [nodes.flatMap(runtimes), { type: "sort", altered: 0 }];
      const altering = setInterval(() => pids.forEach((pid) => (note.altered += tamperWithScratch(pid))), 50);
      Object.assign(note, await send(address, { host: "audit.two.localhost", store: "cell", action: "sort", key: `sorter ${index}` }));
      clearInterval(altering);
      console.log(`          ${note.altered} bytes altered: ${note.error ?? `${note.wrong} wrong rows`}`);
      rig.notes.push(note);
      await sleep(2000);
    }
  },
  "changes meet two paused nodes": (rig, nodes) => changeInSilence(rig, nodes, (_two, pids) => pause(pids, 6000)),
  "changes meet two nodes that lose the coordinators, and come back": (rig, nodes, coordinators) => changeInSilence(rig, nodes, (two) => cut(rig, between(two, coordinators), 6000)),
  "changes meet two nodes with only the store, which come back": (rig, nodes) => changeInSilence(rig, nodes, (two) => cut(rig, between(two, rig.members), 6000)),
  "changes meet a node without the coordinators, whose store is slow": (rig, [a, b], coordinators) =>
    change(rig, b, 100, () => both(cut(rig, between([a], coordinators), 8000), store(rig, ({ role }) => (role === "coordinator" ? { before: 150 } : {}), 8000))),
  "changes meet a node with only the store, and the leader's death": (rig, [a, b]) =>
    change(rig, b, 100, () => both(cut(rig, between([a], rig.members), 10_000), after(2500, () => crash(rig, rig.leader, 1000)))),
  "changes meet a drain and a death": (rig, [a, b, c]) => change(rig, c, 0, () => both(drain(rig, a), after(Math.random() * 600, () => crash(rig, b, 5000)))),
  "everything is killed, and again as it recovers": async (rig) => {
    await both(...rig.members.map((member, index) => crash(rig, member, Math.random() * 1500, index % 2 === 0)));
    await sleep(Math.random() * 3000);
    await both(...rig.members.map((member) => crash(rig, member, Math.random() * 1500)));
  },
};
