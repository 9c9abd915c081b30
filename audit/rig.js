// A cluster on loopback, on its own MinIO, with a relay in front of each process and of each one's way to the store.

import { spawn } from "node:child_process";
import { randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdirSync, openSync, readdirSync, readFileSync, rmSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

export const PORTS = { functions: 18001, admin: 18002, peer: 18003, relay: 18004, store: 18005 };

async function until(what, test) {
  for (const deadline = Date.now() + 120_000; !(await test()); await sleep(50)) {
    if (Date.now() > deadline) throw new Error(`gave up waiting until ${what}`);
  }
}

export function descendants(root) {
  const all = readdirSync("/proc").filter(Number).flatMap((pid) => {
    try {
      const [, name, parent] = /\((.*)\) \S (\d+)/s.exec(readFileSync(`/proc/${pid}/stat`, "utf8"));
      return [{ pid: Number(pid), name, parent: Number(parent) }];
    } catch {
      return [];
    }
  });
  const below = (pid) => all.filter(({ parent }) => parent === pid).flatMap((child) => [child, ...below(child.pid)]);
  return below(root);
}

export function signal(pids, name) {
  for (const pid of pids) {
    try {
      process.kill(pid, name);
    } catch {
      // It has ended.
    }
  }
}

export class Rig {
  subnet = `127.${randomInt(1, 255)}.${randomInt(1, 255)}`;
  witness = `${this.subnet}.2`;
  minioIp = `${this.subnet}.1`;
  members = [];
  wrapper = [];
  /** Events to add to the record. */
  notes = [];
  /** Gives the recorder an order about changes to the catalog, and waits until it is carried out. */
  order;
  /** Pairs of addresses, "FROM TO", between which bytes are held. The store is "store". */
  cuts = new Set();
  /** Given a member and a request, says what befalls it: `{before, after}` in ms, `reject` or `lose`. */
  treat = () => ({});
  /** The paths of the coordinators' files, oldest first, and of the one that has a flipped bit. */
  controlFiles = [];
  damaged;
  /** The coordinator that last added to a control log. */
  leader;

  constructor(binary, folder) {
    Object.assign(this, { binary, folder });
    this.keys = { AWS_ACCESS_KEY_ID: "audit", AWS_SECRET_ACCESS_KEY: "audit-secret", AWS_REGION: "us-east-1", LEASEHOLD_SECRET: randomBytes(32).toString("hex") };
  }

  async prepare() {}

  async close() {}

  sever(pairs) {
    for (const pair of pairs) this.cuts.add(pair);
  }

  mend(pairs) {
    for (const pair of pairs) this.cuts.delete(pair);
  }

  #spawn(name, program, args, variables) {
    const log = openSync(`${this.folder}/${name}.log`, "a");
    return spawn(program, args, { stdio: ["ignore", log, log], env: { ...process.env, ...variables } });
  }

  async startStore() {
    mkdirSync(`${this.folder}/minio/leasehold`, { recursive: true });
    const address = `${this.minioIp}:${PORTS.store}`;
    const variables = { MINIO_ROOT_USER: "audit", MINIO_ROOT_PASSWORD: "audit-secret", MINIO_UPDATE: "off", MINIO_BROWSER: "off", MINIO_CALLHOME_ENABLE: "off", HOME: this.folder };
    this.minio = this.#spawn("minio", "minio", ["server", "--quiet", "--address", address, `${this.folder}/minio`], variables);
    await until("MinIO serves", () => fetch(`http://${address}/minio/health/cluster`).then((response) => response.ok, () => false));
  }

  async add(role) {
    const ip = `${this.subnet}.${10 + this.members.length}`;
    const member = { role, ip, name: `${role}${this.members.length}`, address: `${ip}:${PORTS.functions}`, admin: `${ip}:${PORTS.admin}` };
    this.members.push(member);
    member.data = `${this.folder}/${member.name}/data`;
    await this.connect(member);
    await this.start(member);
  }

  connect(member) {
    Object.assign(member, { wrapper: [], advertised: PORTS.relay, store: member.ip });
    net.createServer({ allowHalfOpen: true, noDelay: true }, (near) => this.#relay(near, member.ip)).listen(PORTS.relay, member.ip);
    this.serveStore(member.ip, () => member);
  }

  serveStore(ip, senderOf) {
    const serve = (request, response) => this.#toStore(senderOf(request), request, response).catch(() => response.destroy());
    http.createServer({ keepAliveTimeout: 600_000 }, serve).listen(PORTS.store, ip);
  }

  async start(member) {
    const { role, ip, name } = member;
    const announcement = `${this.folder}/${name}.json`;
    rmSync(announcement, { force: true });
    const args = [role, `--name=${name}`, "--bucket=s3://leasehold/audit", `--announce=${announcement}`, `--peer-listen=${ip}:${PORTS.peer}`, `--peer-advertise=${ip}:${member.advertised}`];
    if (role === "node") args.push(`--listen=${member.address}`, `--admin-listen=${member.admin}`, `--data=${member.data}`, `--allow-outbound=${this.witness}/32`);
    const [program, ...words] = [...this.wrapper, ...member.wrapper, this.binary, ...args];
    const launch = () => (member.child = this.#spawn(name, program, words, { ...this.keys, AWS_ENDPOINT_URL: `http://${member.store}:${PORTS.store}` }));
    launch();
    // As a service manager would, start it again if it gives up.
    await until(`${name} serves`, () => existsSync(announcement) || (member.child.exitCode !== null && launch() && sleep(1000)));
  }

  family({ child }) {
    return child.exitCode === null && child.signalCode === null ? [child.pid, ...descendants(child.pid).map(({ pid }) => pid)] : [];
  }

  async kill(member, { wipe } = {}) {
    const family = this.family(member);
    signal(family, "SIGKILL");
    if (family.length) await once(member.child, "exit");
    if (wipe) rmSync(member.data, { recursive: true, force: true, maxRetries: 20 });
  }

  async passable(from, to) {
    while (this.cuts.has(`${from} ${to}`)) await sleep(20);
  }

  async #relay(near, ip) {
    const caller = near.on("error", () => {}).remoteAddress;
    await this.passable(caller, ip);
    const far = net.connect({ host: ip, port: PORTS.peer, allowHalfOpen: true, noDelay: true }).on("error", () => {});
    const pump = async (source, sink, from, to) => {
      try {
        for await (const bytes of source) {
          await this.passable(from, to);
          sink.write(bytes);
        }
      } catch {
        // A reset is passed on as a close.
      }
      await this.passable(from, to);
      sink.end();
    };
    await Promise.all([pump(near, far, caller, ip), pump(far, near, ip, caller)]);
  }

  /** A request that has been read is carried out even if its sender has died since. */
  async #toStore(member, request, response) {
    const body = Buffer.concat(await request.toArray());
    const { before, after, reject, lose } = this.treat(member, request);
    if (reject) return response.writeHead(reject).end();
    if (before) await sleep(before);
    await this.passable(member.ip, "store");
    const onward = http.request({ host: this.minioIp, port: PORTS.store, method: request.method, path: request.url, headers: request.headers });
    const [answer] = await once(onward.on("error", () => {}).end(body), "response");
    // MinIO closes the connection after a refusal, and doesn't say so.
    if (answer.statusCode >= 400) onward.shouldKeepAlive = false;
    const bytes = Buffer.concat(await answer.toArray());
    const { pathname } = new URL(request.url, "http://store");
    if (request.method === "PUT" && answer.statusCode === 200 && pathname.includes("/control/")) this.controlFiles.push(pathname);
    if (request.method === "PUT" && answer.statusCode === 200 && pathname.includes("/control/logs/")) this.leader = member;
    if (request.method === "GET" && answer.statusCode < 300 && pathname === this.damaged) bytes[bytes.length >> 1] ^= 4;
    if (after) await sleep(after);
    await this.passable("store", member.ip);
    if (lose) response.destroy();
    else response.writeHead(answer.statusCode, answer.headers).end(bytes);
  }
}
