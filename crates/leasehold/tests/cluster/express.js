// An S3 Express directory bucket in memory, which refuses what Amazon's documentation rules out.
// Run it as `node express.js HOST:PORT BUCKET KEY SECRET`. /report says what it has seen, and /outage makes CreateSession fail.

import { createHash, createHmac, randomBytes } from "node:crypto";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";

const [address, bucket, ownKey, ownSecret] = process.argv.slice(2);
/** Amazon's last five minutes. */
const SESSION_MS = 12_000;
const PAGE_KEYS = 3;

const [files, sessions] = [new Map(), new Map()];
const report = { breaches: [], created: 0, refusedSessions: 0, putsSinceRefusal: 0, laterPages: 0, deleted: 0, firstSessionsEnded: false };
let isOut = false;

const sha256 = (data) => createHash("sha256").update(data).digest("hex");
const escape = (text) => encodeURIComponent(text).replace(/[!'()*]/g, (it) => `%${it.charCodeAt(0).toString(16).toUpperCase()}`);
const xml = (name, fields) => `<${name}>${fields.map(([tag, text]) => `<${tag}>${text}</${tag}>`).join("")}</${name}>`;
const error = (status, code) => [status, xml("Error", [["Code", code]])];

function breach(request, what) {
  report.breaches.push(`${request.method} ${request.url}: ${what}`);
  return error(403, "AccessDenied");
}

/** Checks Signature Version 4, and returns what is wrong. */
function checkSignature({ method, headers }, url, body, key, secret) {
  const [, id, scope, signed, signature] = /Credential=([^/]+)\/([^,]+), ?SignedHeaders=([^,]+), ?Signature=(\w+)/.exec(headers.authorization) ?? [];
  if (id !== key) return "another key";
  if (!scope.endsWith("/us-east-1/s3express/aws4_request")) return `the scope ${scope}`;
  const names = signed.split(";");
  if (Object.keys(headers).some((name) => /^(x-amz-|host$)/.test(name) && !names.includes(name))) return "an unsigned header";
  const payload = headers["x-amz-content-sha256"];
  if (payload !== "UNSIGNED-PAYLOAD" && payload !== sha256(body)) return "another body";
  const query = [...url.searchParams].map((pair) => pair.map(escape).join("=")).sort().join("&");
  const canonical = [method, url.pathname, query, ...names.map((name) => `${name}:${headers[name]}`), "", signed, payload];
  const text = ["AWS4-HMAC-SHA256", headers["x-amz-date"], scope, sha256(canonical.join("\n"))].join("\n");
  const expected = [...scope.split("/"), text].reduce((sum, part) => createHmac("sha256", sum).update(part).digest(), `AWS4${secret}`);
  return expected.toString("hex") === signature ? undefined : "a wrong signature";
}

function createSession() {
  if (isOut) {
    report.refusedSessions++;
    return error(503, "SlowDown");
  }
  const [token, key, secret] = [0, 1, 2].map(() => randomBytes(12).toString("hex"));
  const ends = Date.now() + SESSION_MS;
  sessions.set(token, { key, secret, ends });
  report.created++;
  const fields = [["SessionToken", token], ["SecretAccessKey", secret], ["AccessKeyId", key], ["Expiration", new Date(ends).toISOString()]];
  return [200, `<CreateSessionResult>${xml("Credentials", fields)}</CreateSessionResult>`];
}

/** In the order of the keys' hashes. */
function list(request, query) {
  const [prefix, after] = [query.get("prefix") ?? "", query.get("continuation-token") ?? ""];
  if (query.get("list-type") !== "2" || query.has("start-after") || !/(^|\/)$/.test(prefix)) return breach(request, "no such listing");
  const left = [...files.keys()].filter((key) => key.startsWith(prefix) && sha256(key) > after).sort((a, b) => (sha256(a) < sha256(b) ? -1 : 1));
  const page = left.slice(0, Math.max(PAGE_KEYS, left.length >> 1));
  const entry = (key) => xml("Contents", [["Key", key], ["Size", files.get(key).length], ["LastModified", new Date().toISOString()]]);
  const more = left.length > page.length ? `<NextContinuationToken>${sha256(page.at(-1))}</NextContinuationToken>` : "";
  if (after) report.laterPages++;
  return [200, `<ListBucketResult>${more}${page.map(entry).join("")}</ListBucketResult>`];
}

function remove(request, body) {
  if (!Object.keys(request.headers).some((name) => /^(content-md5|x-amz-checksum-)/.test(name))) return breach(request, "no checksum");
  const keys = [...`${body}`.matchAll(/<Key>(.*?)<\/Key>/g)].map(([, key]) => key);
  report.deleted += keys.filter((key) => files.delete(key)).length;
  return [200, `<DeleteResult>${keys.map((key) => xml("Deleted", [["Key", key]])).join("")}</DeleteResult>`];
}

function read(key, range) {
  const file = files.get(key);
  if (!file) return error(404, "NoSuchKey");
  const headers = { etag: '"opaque"', "last-modified": new Date().toUTCString() };
  if (!range) return [200, file, headers];
  const [start, last] = range.match(/\d+/g).map(Number);
  if (start >= file.length) return error(416, "InvalidRange");
  const part = file.subarray(start, last + 1);
  return [206, part, { ...headers, "content-range": `bytes ${start}-${start + part.length - 1}/${file.length}` }];
}

function answer(request, body) {
  const { method, headers } = request;
  const url = new URL(request.url, "http://store");
  if (url.pathname === "/outage") isOut = url.searchParams.has("on");
  if (url.pathname === "/outage" || url.pathname === "/report") return [200, JSON.stringify(report)];
  const [, name, ...path] = decodeURIComponent(url.pathname).split("/");
  if (name !== bucket) return error(404, "NoSuchBucket");
  const token = headers["x-amz-s3session-token"];
  if (url.searchParams.has("session")) {
    const fault = token ? "a session's token" : checkSignature(request, url, body, ownKey, ownSecret);
    return fault ? breach(request, fault) : createSession();
  }
  const session = sessions.get(token);
  const fault = !session || headers["x-amz-security-token"] ? "no session" : checkSignature(request, url, body, session.key, session.secret);
  if (fault) return breach(request, fault);
  // However slow the test is, an outage stays shorter than the sessions.
  if (Date.now() > session.ends && !isOut) return error(400, "ExpiredToken");
  report.firstSessionsEnded ||= [...sessions.values()].filter(({ ends }) => ends < Date.now()).length >= 3;

  const key = path.join("/");
  if (method === "GET") return key ? read(key, headers.range) : list(request, url.searchParams);
  if (method === "POST" && url.searchParams.has("delete")) return remove(request, body);
  if (method !== "PUT" || headers["content-md5"] || headers["x-amz-tagging"]) return breach(request, "not for directory buckets");
  if (headers["if-none-match"] === "*" && files.has(key)) return error(412, "PreconditionFailed");
  files.set(key, body);
  if (isOut && report.refusedSessions > 0) report.putsSinceRefusal++;
  return [200, "", { etag: '"opaque"' }];
}

const { hostname, port } = new URL(`http://${address}`);
createServer(async (request, response) => {
  const sent = await buffer(request).catch(() => undefined);
  if (!sent) return;
  const [status, body, headers] = answer(request, sent);
  response.writeHead(status, { ...headers, "content-length": Buffer.byteLength(body) }).end(body);
}).listen(Number(port), hostname);
