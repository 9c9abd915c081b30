// What a function is made of: modules, variables, and the parts of the runtime that lean on the system.

import { env as importedEnv, waitUntil } from "cloudflare:workers";
import { AsyncLocalStorage } from "node:async_hooks";
import { Buffer } from "node:buffer";
import { createHash, pbkdf2Sync } from "node:crypto";
import fs from "node:fs";
import process from "node:process";
import { Readable } from "node:stream";
import zlib from "node:zlib";

import { differs, outcome, suite } from "../runner.js";
import wasm from "./add.wasm";
import bytes from "./bytes.bin";
import empty from "./empty.txt";
import legacy from "./legacy.cjs";
import note from "./note.txt";
import page from "./page.html";

const atStart = { now: Date.now(), text: importedEnv.TEXT, random: await outcome(() => crypto.randomUUID()) };

/** Leaves a note after the response, and reads the one that the previous run left. */
function later(extend) {
  return async ({ env, ctx, name }) => {
    const runs = Number(await env.NOTES.get(`${name} runs`));
    await env.NOTES.put(`${name} runs`, `${runs + 1}`);
    extend(ctx, scheduler.wait(300).then(() => env.NOTES.put(`${name} ${runs}`, "done")));
    while (runs > 0 && !(await env.NOTES.list({ prefix: `${name} ${runs - 1}` })).keys.length) await scheduler.wait(50);
    return "done";
  };
}

export default suite({
  textModule: () => [note, page, empty],
  // Cloudflare gives an ArrayBuffer. The bundler of stock workerd gives a Uint8Array.
  dataModule: differs(new Uint8Array([0, 1, 2, 255, 254, 0, 128, 10, 13]).buffer, () => bytes),
  wasmModule: async () => (await WebAssembly.instantiate(wasm)).exports.add(2 ** 31 - 1, 2),
  wasmMemoryGrows: () => new WebAssembly.Memory({ initial: 1 }).grow(100),
  wasmFromBytes: () => outcome(() => WebAssembly.compile(bytes)),
  commonJs: () => legacy,
  dynamicImport: async () => Object.keys(await import("cloudflare:sockets")).sort(),
  noEval: () => outcome(() => new Function("return 1")),
  topLevel: () => atStart,

  textVariables: ({ env }) => [env.TEXT, env.EMPTY, env.DIGITS, env["with space"]],
  jsonVariables: ({ env }) => [env.NUMBER, env.FLAG, env.NESTED],
  onlyItsOwnBindings: ({ env }) => Object.getOwnPropertyNames(env).sort(),
  exportsAreItsOwn: ({ ctx }) => Object.keys(ctx.exports),
  noForeignGlobals: () => Object.getOwnPropertyNames(globalThis).sort(),

  waitUntil: later((ctx, work) => ctx.waitUntil(work)),
  importedWaitUntil: later((_, work) => waitUntil(work)),
  failedWaitUntil: ({ ctx }) => ctx.waitUntil(Promise.reject(new Error("unheard"))),
  requestCf: differs(["string", "HTTP/1.1"], ({ request }) => [typeof request.cf?.colo, request.cf?.httpProtocol]),
  connectingIp: differs(true, ({ request }) => Boolean(request.headers.get("cf-connecting-ip")?.startsWith("127."))),

  processEnv: () => Object.entries(process.env).sort(),
  nodeBuffer: () => Buffer.from(note).toString("base64url"),
  nodeCrypto: () => [createHash("sha256").update(note).digest("hex"), pbkdf2Sync("a", "b", 10, 8, "sha1").toString("hex")],
  nodeZlib: () => zlib.brotliDecompressSync(zlib.brotliCompressSync(note)).toString(),
  nodeStreams: () => Readable.from([1, 2, 3]).map((n) => n * 2).toArray(),
  asyncLocalStorage() {
    const storage = new AsyncLocalStorage();
    return storage.run(7, () => scheduler.wait(1).then(() => storage.getStore()));
  },
  nodeFilesAreVirtual() {
    fs.writeFileSync("/tmp/note", note);
    return [fs.readFileSync("/tmp/note", "utf8"), fs.readdirSync("/").sort()];
  },

  timeZone: () => [new Date(0).toString(), Intl.DateTimeFormat().resolvedOptions().timeZone],
  otherTimeZones: () => new Date(0).toLocaleString("de-CH", { timeZone: "Asia/Kathmandu" }),
  locale: () => [(1234.5).toLocaleString(), ["z", "ä"].sort(new Intl.Collator("sv").compare)],
  randomness: () => new Set([1, 2, 3].map(() => crypto.getRandomValues(new Uint32Array(4)).join())).size,
  async webCrypto() {
    const algorithm = { name: "ECDSA", namedCurve: "P-256", hash: "SHA-256" };
    const keys = await crypto.subtle.generateKey(algorithm, false, ["sign", "verify"]);
    return crypto.subtle.verify(algorithm, keys.publicKey, await crypto.subtle.sign(algorithm, keys.privateKey, bytes), bytes);
  },
  htmlRewriter: () => new HTMLRewriter().on(".seat", { element: (p) => void p.remove() }).transform(new Response(page)).text(),
  stackOverflow: () => outcome(function deeper() { return 1 + deeper(); }),
  manyLogLines: () => Array.from({ length: 2000 }, (_, line) => console.log(line)).length,
});
