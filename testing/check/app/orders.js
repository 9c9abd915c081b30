// The counter workload with no objects of the function's own: D1 numbers the orders, and KV keeps each one.

/** @typedef {{ DB: D1Database, ORDERS: KVNamespace }} Bindings */

const ADD = "INSERT INTO counts VALUES (?, 1) ON CONFLICT (name) DO UPDATE SET count = count + 1 RETURNING count";
const READ = "SELECT count FROM counts WHERE name = ?";

let hasTable = false;

/** @type {ExportedHandler<Bindings>} */
export default {
  async fetch(request, { DB, ORDERS }) {
    const [, kind, name] = new URL(request.url).pathname.split("/");
    if (kind === "health") return new Response("ok");
    if (!hasTable) await DB.exec("CREATE TABLE IF NOT EXISTS counts (name TEXT PRIMARY KEY, count INTEGER)");
    hasTable = true;

    const adds = request.method === "POST";
    const count = (await DB.prepare(adds ? ADD : READ).bind(name).first("count")) ?? 0;
    const key = `${name}/${count}`;
    const order = `order ${key}`;
    if (adds) await ORDERS.put(key, order);
    // The latest order may not be in KV yet. Any other value is passed on, and the checker reports it.
    const found = adds ? order : ((await ORDERS.get(key)) ?? order);
    return Response.json(found === order ? count : { key, found });
  },
};
