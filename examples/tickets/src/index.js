// The shop's stateless front: it validates a request and hands it to a seat map or a cart.

import { failure } from "./failure.js";
import page from "./page.html";
import { file, receipt, recentSales } from "./receipts.js";
import { SECTIONS } from "./seat-map.js";

export { Cart } from "./cart.js";
export { SeatMap } from "./seat-map.js";

const API = /^\/api\/events\/([\w-]{1,64})\/(sections|ledger|carts|sales)(?:\/([\w-]{1,64}))?(?:\/(\w+))?$/;

/** @satisfies {ExportedHandler<Env, import("./receipts.js").Sale>} */
export default {
  /**
   * @param {Request} request
   * @param {Env} env
   */
  async fetch(request, env) {
    const url = new URL(request.url);
    if (url.pathname === "/") return new Response(page, { headers: { "content-type": "text/html; charset=utf-8" } });
    if (url.pathname === "/health") return new Response("ok");
    try {
      return (await api(request, url, env)) ?? Response.json({ error: "not found" }, { status: 404 });
    } catch (error) {
      return failure(/** @type {ObjectError} */ (error));
    }
  },

  async queue(batch, env) {
    await Promise.all(batch.messages.map(({ body }) => file(body, env)));
  },
};

/**
 * @param {Request} request
 * @param {URL} url
 * @param {Env} env
 * @returns {Promise<Response | undefined>}
 */
async function api(request, url, env) {
  const [, event, resource, id, action] = API.exec(url.pathname) ?? [];
  if (resource === "carts" && id && action === "receipt" && request.method === "GET") return receipt(event, id, env);
  if (resource === "carts" && id) {
    const target = `https://cart/${action ?? ""}?event=${event}&cart=${id}`;
    const body = request.method === "POST" ? await request.text() : undefined;
    const headers = { "idempotency-key": request.headers.get("idempotency-key") ?? "" };
    const response = await env.CARTS.getByName(`${event}/${id}`).fetch(target, { method: request.method, headers, body });
    if (action !== "checkout" || !response.ok || !env.SALES) return response;
    /** @type {import("./seat-map.js").Receipt} */
    const sold = await response.json();
    // The buyer hears "yes" only once the sale is queued. If that fails, repeating the checkout queues it.
    await env.SALES.send({ event, cart: id, seats: sold.seats, version: sold.version }).catch((error) => {
      throw Object.assign(error, { retryable: true });
    });
    return Response.json(sold);
  }
  if (request.method !== "GET" || action) return undefined;
  if (resource === "sections" && /^\d+$/.test(id) && Number(id) < SECTIONS) {
    return Response.json(await env.SEAT_MAPS.getByName(event).section(Number(id)));
  }
  if (resource === "sales" && !id) return recentSales(event, env);
  if (resource === "ledger" && !id) {
    return Response.json(await env.SEAT_MAPS.getByName(event).ledger(Number(url.searchParams.get("after")) || 0));
  }
  return undefined;
}
