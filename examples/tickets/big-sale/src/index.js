// The shop behind a waiting room. This front serves the crowd, and lets only buyers with a pass write to the shop.

import { failure } from "../../src/failure.js";
import shop from "../../src/index.js";
import page from "./page.html";
import { isSame, sign } from "./passes.js";

export { Cart } from "../../src/cart.js";
export { Block } from "./block.js";
export { Board } from "./board.js";
export { Room } from "./room.js";

/** @typedef {import("./board.js").Terms} Terms */

const SALE = /^\/api\/sales\/([\w-]{1,48})(?:\/(availability)|\/buyers\/([\w-]{1,48})\/(wait|pass))?$/;
/** A block is the shop's event SALE-BLOCK. A buyer's carts are BUYER, or BUYER-NUMBER. */
const WRITE = /^\/api\/events\/([\w-]{1,48})-(0|[1-9]\d*)\/carts\/([\w-]+?)(?:-\d+)?\/(\w+)$/;
/** The least and the most of each term. */
const TERMS = {
  blocks: [1, 256],
  seats: [1, 24_000_000],
  rooms: [1, 512],
  admitPerSecond: [1, 1_000_000],
  updateMs: [100, 60_000],
  seconds: [1, 86_400],
};
/** A second at most, and no older answer when counting fails. */
const FRESH = "public, max-age=1, stale-if-error=0";

/** @type {Map<string, Terms>} Of the open sales that this isolate has met. */
const known = new Map();

/**
 * @param {number} status
 * @param {string} error
 */
const refuse = (status, error) => Response.json({ error }, { status });

/** @type {ExportedHandler<SaleEnv>} */
export default {
  async fetch(request, env) {
    const response = await route(request, env).catch(failure);
    if (response.webSocket || response.headers.has("cache-control")) return response;
    // The cache keeps an answer that says nothing for two hours.
    const unkept = new Response(response.body, response);
    unkept.headers.set("cache-control", "no-store");
    return unkept;
  },
};

/**
 * @param {Request} request
 * @param {SaleEnv} env
 * @returns {Promise<Response>}
 */
async function route(request, env) {
  const { pathname } = new URL(request.url);
  if (pathname === "/") return new Response(page, { headers: { "content-type": "text/html; charset=utf-8" } });
  if (pathname === "/seats") return shop.fetch(new Request(new URL("/", request.url)), env);
  const [, sale, availability, buyer, step] = SALE.exec(pathname) ?? [];
  if (!sale) return request.method === "POST" ? write(request, pathname, env) : shop.fetch(request, env);
  if (request.method === "POST" && !availability && !buyer) return open(request, sale, env);

  const terms = await termsOf(sale, env);
  if (!terms) return refuse(404, "this sale is not open");
  if (request.method !== (step === "pass" ? "POST" : "GET")) return refuse(404, "not found");
  if (availability) {
    return Response.json(await env.BOARDS.getByName(sale).availability(), { headers: { "cache-control": FRESH } });
  }
  if (!buyer) return Response.json(terms);

  // By a signature, so that a buyer can neither pick a short line nor lose their own.
  const number = Number.parseInt((await sign(`room/${sale}/${buyer}`, env)).slice(0, 8), 16) % terms.rooms;
  const room = env.ROOMS.getByName(`${sale}/${number}`);
  if (step === "wait") {
    if (request.headers.get("upgrade")?.toLowerCase() !== "websocket") return refuse(426, "this is a WebSocket");
    return room.fetch(`https://room/?room=${number}&buyer=${buyer}`, { headers: { upgrade: "websocket" } });
  }
  const { place, isAdmitted } = await room.standing(buyer);
  if (!isAdmitted) return Response.json({ place, pass: null }, { status: 409 });
  const pass = await sign(`pass/${sale}/${buyer}`, env);
  const cookie = `pass-${sale}=${pass}; Path=/api/events; Max-Age=86400; HttpOnly; SameSite=Lax`;
  return Response.json({ place, pass }, { headers: { "set-cookie": cookie } });
}

/**
 * @param {Request} request
 * @param {string} sale
 * @param {SaleEnv} env
 */
async function open(request, sale, env) {
  const token = request.headers.get("authorization")?.replace(/^Bearer /, "") ?? "";
  if (!isSame(await sign(`open/${token}`, env), await sign(`open/${env.SALE_SECRET}`, env))) {
    return refuse(401, "opening a sale takes SALE_SECRET as a bearer token");
  }
  /** @type {Record<string, number>} */
  const given = (await request.json().catch(() => null)) ?? {};
  for (const [term, [least, most]] of Object.entries(TERMS)) {
    const value = given[term];
    if (!Number.isInteger(value) || value < least || value > most) return refuse(400, `${term} must be from ${least} to ${most}`);
  }
  const { blocks, seats, rooms, admitPerSecond, updateMs, seconds } = given;
  const wanted = { sale, blocks, seats, rooms, admitPerSecond, updateMs, seconds };
  const terms = await env.BOARDS.getByName(sale).open(wanted);
  const isAsWanted = Object.entries(wanted).every(([term, value]) => terms[/** @type {keyof Terms} */ (term)] === value);
  return isAsWanted ? Response.json(terms) : refuse(422, "this sale is already open, on other terms");
}

/**
 * @param {Request} request
 * @param {string} pathname
 * @param {SaleEnv} env
 */
async function write(request, pathname, env) {
  const [, sale, block, buyer, step] = WRITE.exec(pathname) ?? [];
  if (!sale) return refuse(404, "not found");
  const pass = request.headers.get("cookie")?.split("; ").find((cookie) => cookie.startsWith(`pass-${sale}=`)) ?? "";
  if (!isSame(pass, `pass-${sale}=${await sign(`pass/${sale}/${buyer}`, env)}`)) return refuse(403, "wait for your turn first");
  const terms = await termsOf(sale, env);
  if (!terms || Number(block) >= terms.blocks) return refuse(404, "no such block");
  if (step === "hold") {
    /** @type {{ seat?: number } | null} */
    const wanted = await request.clone().json().catch(() => null);
    if (Number(wanted?.seat) >= terms.seats) return refuse(400, "no such seat");
  }
  return shop.fetch(request, env);
}

/**
 * @param {string} sale
 * @param {SaleEnv} env
 */
async function termsOf(sale, env) {
  const terms = known.get(sale) ?? (await env.BOARDS.getByName(sale).terms());
  if (terms) known.set(sale, terms);
  return terms;
}
