// The same cluster with each process on a host of its own: a network namespace, and for a node an ext4 image.
// They share one kernel, so they are not separate machines. It must run as root, in a network and a mount namespace of its own.

import { exec, execSync } from "node:child_process";
import { existsSync, mkdirSync } from "node:fs";
import { promisify } from "node:util";
import { PORTS, Rig } from "./rig.js";

const shell = promisify(exec);
const ip = (host, ...commands) => shell(`ip ${host ? `-n ${host}` : ""} -batch - <<END\n${commands.join("\n")}\nEND`);
const mac = (address) => `02:00:00:00:00:${Number(address.split(".")[3]).toString(16).padStart(2, "0")}`;
const SUBNET = "10.9.0";
const [STORE, CLIENTS, NOWHERE] = [1, 2, 254].map((last) => `${SUBNET}.${last}`);
const EVERYONE = [...Array.from({ length: 6 }, (_, index) => `${SUBNET}.${10 + index}`), NOWHERE];

/** With no ARP, nothing reports a dead host. Routing table 9 sends packets to a card that doesn't exist. */
const wiring = (card, address) => [
  `link set ${card} address ${mac(address)} up`,
  `address add ${address}/24 dev ${card}`,
  "link set lo up",
  ...EVERYONE.map((other) => `neighbour add ${other} lladdr ${mac(other)} dev ${card}`),
  `route add default via ${NOWHERE} table 9`,
];

export class Hosts extends Rig {
  subnet = SUBNET;
  witness = CLIENTS;
  minioIp = "127.0.0.1";
  #frozen = new Set();

  async prepare() {
    await shell("mkdir -p /run/netns && mount -t tmpfs hosts /run/netns");
    await ip("", "link add br0 type bridge", ...wiring("br0", CLIENTS), `address add ${STORE}/24 dev br0`);
    this.serveStore(STORE, (request) => this.members.find((member) => member.ip === request.socket.remoteAddress));
    process.prependListener("exit", () => this.#frozen.forEach((disk) => execSync(`fsfreeze --unfreeze ${disk}`)));
  }

  async connect(member) {
    const { name } = member;
    Object.assign(member, { wrapper: ["nsenter", `--net=/run/netns/${name}`], advertised: PORTS.peer, store: STORE });
    await ip("", `netns add ${name}`, `link add ${name} type veth peer name eth0 netns ${name}`);
    await ip(name, ...wiring("eth0", member.ip), ...[STORE, CLIENTS].map((other) => `neighbour add ${other} lladdr ${mac(CLIENTS)} dev eth0`));
    member.wired = true;
    await Promise.all([...this.cuts].filter((pair) => pair.startsWith(`${member.ip} `)).map((pair) => this.#route("add", pair)));
    await ip("", `link set ${name} master br0 up`);
    const disk = `${this.folder}/${name}`;
    if (member.role !== "node" || existsSync(disk)) return;
    mkdirSync(disk);
    await shell(`truncate -s 2G ${disk}.img && mkfs.ext4 -q -m 0 -O ^has_journal ${disk}.img && mount -o loop,discard ${disk}.img ${disk}`);
  }

  #route(verb, pair) {
    const [from, to] = pair.split(" ").map((end) => (end === "store" ? STORE : end));
    const sender = this.members.find((member) => member.ip === from);
    return from !== to && (!sender || sender.wired) && ip(sender?.name, `rule ${verb} ${sender ? "" : `from ${from}`} to ${to} lookup 9`);
  }

  async sever(pairs) {
    super.sever(pairs);
    await Promise.all([...new Set(pairs)].map((pair) => this.#route("add", pair)));
  }

  async mend(pairs) {
    super.mend(pairs);
    await Promise.all([...new Set(pairs)].map((pair) => this.#route("delete", pair)));
  }

  /** The kernel does the cutting, so the way to the store holds nothing back. */
  passable() {}

  /** A member that loses its disk loses power: nobody hears that its connections have closed. */
  async kill(member, { wipe } = {}) {
    if (wipe) member.wired = false;
    if (wipe) await ip("", `link delete ${member.name}`);
    await super.kill(member, { wipe });
    if (wipe) await ip("", `netns delete ${member.name}`);
  }

  async start(member) {
    if (!member.wired) await this.connect(member);
    await super.start(member);
  }

  async freeze({ name }, frozen) {
    const disk = `${this.folder}/${name}`;
    this.#frozen[frozen ? "add" : "delete"](disk);
    await shell(`fsfreeze --${frozen ? "freeze" : "unfreeze"} ${disk}`);
  }

  /** `fallocate` fails once it has taken all the room that there is. */
  async fill({ name }, full) {
    const ballast = `${this.folder}/${name}/ballast`;
    await shell(full ? `fallocate -l 2G ${ballast} || test -e ${ballast}` : `rm ${ballast}`);
  }

  async close() {
    for (const { role, name } of this.members) if (role === "node") await shell(`umount --lazy ${this.folder}/${name} && rm ${this.folder}/${name}.img`);
  }
}
