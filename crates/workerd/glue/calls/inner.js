// Puts Workers Cache before a `fetch` on one of this function's own entrypoints, which a service binding's also becomes.
// services/src/cache/workers/inner.rs is the other end, and has the steps.

import workers from "cloudflare-internal:workers";
import { apply, getPrototypeOf } from "leasehold:primordials";

const [Fields, Question, Answer] = [Headers, Request, Response];
const { stringify } = JSON;
const PARTIAL_HEADERS = ["range", "if-range", "if-none-match", "if-modified-since"];
const STATUS = "cf-cache-status";
const OURS_ALONE = "cloudflare-cdn-cache-control";
// What `Cache-Tag` and that become, for the cache of a caller. Ingress takes them out.
const [CARRIED_TAGS, CARRIED_CONTROL] = ["leasehold-cache-tag", "leasehold-cache-control"];
const DEEPEST_PROPS = 32;

/**
 * Whether no other value has the same JSON. A `Map` or a stub would give two callers one key.
 * @param {any} value
 * @returns {boolean}
 */
function isPlain(value, depth = DEEPEST_PROPS) {
  if (typeof value !== "object") return typeof value === "string" || typeof value === "boolean" || Number.isFinite(value);
  if (value === null) return true;
  const isList = Array.isArray(value);
  if (depth === 0 || (isList ? Object.keys(value).length !== value.length : getPrototypeOf(value) !== Object.prototype)) return false;
  return Object.values(value).every((item) => (item === undefined && !isList) || isPlain(item, depth - 1));
}

/**
 * @param {Response} response
 * @param {string} status
 */
function labelled(response, status, isHead = false, control = response.headers.get(OURS_ALONE)) {
  if (response.webSocket) return response;
  const answer = new Answer(isHead ? null : response.body, response);
  const tags = answer.headers.get("cache-tag");
  if (tags) answer.headers.append(CARRIED_TAGS, tags);
  if (control) answer.headers.set(CARRIED_CONTROL, control);
  for (const name of ["cache-tag", OURS_ALONE]) answer.headers.delete(name);
  answer.headers.set(STATUS, status);
  return answer;
}

/** @param {Response} response */
function fromNode(response) {
  const answer = new Answer(response.body, response);
  const length = answer.headers.get("leasehold-length");
  if (length) answer.headers.set("content-length", length);
  for (const name of ["leasehold-length", "leasehold-refresh", "transfer-encoding"]) answer.headers.delete(name);
  return answer;
}

/**
 * @param {Response} response
 * @param {unknown} cacheControl The caller's, which outranks the handler's.
 */
function headOf(response, cacheControl) {
  const headers = new Fields(response.headers);
  if (typeof cacheControl === "string" && cacheControl) headers.set(OURS_ALONE, cacheControl);
  // workerd decodes these as the body is read.
  if (/^(gzip|br)$/.test(headers.get("content-encoding") ?? "")) for (const name of ["content-encoding", "content-length"]) headers.delete(name);
  // A redirect that was followed may have been for this caller alone.
  if (response.redirected || headers.has("content-encoding")) headers.set(OURS_ALONE, "no-store");
  const passed = [...headers].filter(([name]) => !name.startsWith("leasehold-") || name.startsWith("leasehold-cache-"));
  return { status: response.status, headers: passed };
}

/** @param {Response | undefined} response */
const discard = (response) => response?.body?.cancel().catch(() => {});

/**
 * @param {Fetcher} node
 * @param {string} entrypoint
 * @param {unknown} props
 * @param {Fetcher} stub
 * @param {Request} request
 */
async function throughCache(node, entrypoint, props, stub, request, isRefresh = false) {
  const isHead = request.method === "HEAD";
  if ((request.method !== "GET" && !isHead) || request.body || request.headers.has("upgrade") || !isPlain(props)) {
    return labelled(await stub.fetch(request), "BYPASS");
  }
  /** @type {(path: string, body: BodyInit | null) => Promise<Response>} */
  const post = (path, body) => node.fetch(`http://cache/${path}`, { method: "POST", body, redirect: "manual" });
  const { cacheKey: key, cacheControl } = /** @type {any} */ (request.cf) ?? {};
  const partition = stringify([entrypoint, props, cacheControl, request.redirect]);
  const cacheKey = typeof key === "string" && key ? key : undefined;
  const asked = await post("ask", stringify({ partition, cacheKey, isHead, isRefresh, url: request.url, headers: [...request.headers] }));
  const ticket = asked.headers.get("leasehold-ticket");
  if (!ticket && !asked.headers.has(STATUS)) return discard(asked), labelled(await stub.fetch(request), "BYPASS");
  if (!ticket) {
    if (asked.headers.has("leasehold-refresh")) workers.waitUntil(throughCache(node, entrypoint, props, stub, request, true).then(discard));
    return fromNode(asked);
  }

  /** @type {Promise<unknown> | undefined} */
  let upload;
  try {
    const whole = new Question(request, { method: asked.headers.get("leasehold-method") ?? "GET", ...(isRefresh && { signal: null }) });
    for (const name of PARTIAL_HEADERS) {
      const value = asked.headers.get(name);
      void (value === null ? whole.headers.delete(name) : whole.headers.set(name, value));
    }
    const running = stub.fetch(whole);
    const own = await running.catch(() => undefined);
    const head = own ? headOf(own, cacheControl) : { status: 500, headers: [] };
    const verdict = await post(`head/${ticket}`, stringify(head));
    const [fate, status] = [verdict.headers.get("leasehold-own"), verdict.headers.get(STATUS)];
    if (status && !fate) return discard(own), fromNode(verdict);
    void discard(verdict);
    const response = await running;
    if (fate === "keep") upload = post(`body/${ticket}`, (isHead ? response : response.clone()).body).then(discard, () => {});
    else if (isHead) void discard(response);
    return labelled(response, status ?? "BYPASS", isHead, new Fields(head.headers).get(OURS_ALONE));
  } finally {
    // That ends the ticket.
    if (upload) workers.waitUntil(upload.then(() => discard(asked)));
    else void discard(asked);
  }
}

/**
 * Gives what stands for a stub's `fetch`.
 * @param {Fetcher} node
 * @param {string} entrypoint
 * @param {unknown} props
 * @param {Fetcher} stub
 * @returns {Fetcher["fetch"]}
 */
export function cachedFetch(node, entrypoint, props, stub) {
  // The stub has a copy of them, as they were when it was made.
  const kept = isPlain(props) ? JSON.parse(stringify(props)) : undefined;
  return async (...args) => {
    const request = URL.canParse(args[0] instanceof Question ? args[0].url : `${args[0]}`) && new Question(...args);
    return request ? throughCache(node, entrypoint, kept, stub, request) : apply(stub.fetch, stub, args);
  };
}
