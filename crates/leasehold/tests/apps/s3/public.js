// Public hosts, and CORS on them and on the S3 API.

import assert from "node:assert/strict";
import { api, at, createTenant, deploy, refused } from "./setup.js";

const [acme, rival] = [await createTenant("acme"), await createTenant("rival")];
const s3 = acme.client();
const Bucket = "files";
await s3.createBucket({ Bucket });
const { ETag } = await s3.putObject({ Bucket, Key: "a b.txt", Body: "hello", CacheControl: "max-age=9" });
await s3.putObject({ Bucket, Key: "paid/film", Body: "a film" });
const ask = (host, path = "/a b.txt", init = {}) => fetch(at(host, 1) + path, init);
const status = async (...asked) => (await ask(...asked)).status;

const { domain } = await acme.api("GET /r2/buckets/files/domains/managed");
assert.equal(await status(domain), 404);
await acme.api("PUT /r2/buckets/files/domains/managed", { enabled: true });
assert.deepEqual([await status(domain), await status(domain.replace(".acme.", ".rival."))], [200, 404]);

const cdn = "cdn.example.com";
await assert.rejects(acme.api("POST /r2/buckets/files/domains/custom", { domain: cdn }), /has not been granted/);
await api("PUT /operator/tenants/acme/domains/*example.com", {});
await api("PUT /operator/tenants/rival/domains/*", {});
await rival.client().createBucket({ Bucket });
await assert.rejects(rival.api("POST /r2/buckets/files/domains/custom", { domain: cdn }), /has not been granted/);
await acme.api("POST /r2/buckets/files/domains/custom", { domain: cdn });
const page = await ask(cdn);
assert.deepEqual([await page.text(), page.headers.get("etag"), page.headers.get("cache-control")], ["hello", ETag, "max-age=9"]);
for (const [path, init, expected] of [
  [undefined, { headers: { "if-none-match": `"other", W/${ETag}` } }, 304],
  [undefined, { headers: { range: "bytes=1-2" } }, 206],
  [undefined, { headers: { range: "bytes=1-2", "if-range": '"other"' } }, 200],
  [undefined, { method: "HEAD" }, 200],
  [undefined, { method: "PUT", body: "x" }, 405],
  [undefined, { method: "DELETE" }, 405],
  ["/?list-type=2", {}, 404],
]) {
  assert.equal(await status(cdn, path, init), expected, JSON.stringify(init));
}

// A route lies over the bucket, and its function can pass a request on.
await deploy(acme, Bucket);
const guarded = ["/paid/*", "/@me/*", "/a%2Bb=c/*", "/one.pdf"];
await acme.api("PUT /workers/scripts/app/routes", guarded.map((path) => ({ pattern: cdn + path })));
await assert.rejects(acme.api("PUT /workers/scripts/app/domains/records", { origins: [{ hostname: cdn }] }), /the bucket/);
for (const path of ["/paid/film", "/paid%2ffilm", "/%70aid/film", "/%40me/x", "/a+b%3Dc/x", "/one.pdf?a"]) {
  assert.equal(await status(cdn, path), 402, path);
}
assert.equal(await status(cdn), 200);
assert.equal(await (await ask(cdn, "/paid/film", { headers: { "x-paid": "yes" } })).text(), "a film");
await acme.api("PUT /workers/scripts/app/routes", [{ pattern: `${cdn}/paid/*` }]);
assert.equal(await status(cdn, "/a+b%3Dc/x"), 404);

const origin = "https://shop.example.org";
const preflight = async (method, headers = {}) => {
  const asked = { origin, "access-control-request-method": method, ...headers };
  const answer = await fetch(`${acme.endpoint(1)}/files/new`, { method: "OPTIONS", headers: asked });
  return [answer.status, answer.headers.get("access-control-allow-origin")];
};
await refused(s3.getBucketCors({ Bucket }), "NoSuchCORSConfiguration");
assert.deepEqual(await preflight("PUT"), [403, null]);
const rule = { AllowedOrigins: ["https://*.example.org"], AllowedMethods: ["GET", "PUT"] };
const CORSRules = [{ ...rule, AllowedHeaders: ["content-type"], ExposeHeaders: ["ETag"], MaxAgeSeconds: 60 }];
await s3.putBucketCors({ Bucket, CORSConfiguration: { CORSRules } });
assert.deepEqual((await s3.getBucketCors({ Bucket })).CORSRules, CORSRules);
assert.deepEqual(await preflight("PUT", { "access-control-request-headers": "Content-Type" }), [200, origin]);
assert.deepEqual(await preflight("PUT", { "access-control-request-headers": "content-type, x-a" }), [403, null]);
assert.deepEqual(await preflight("PUT", { origin: "https://example.net" }), [403, null]);
assert.deepEqual(await preflight("DELETE"), [403, null]);
// A page can read a refusal too.
for (const url of [`${at(cdn)}/a b.txt`, `${acme.endpoint()}/files/unsigned`]) {
  const { headers } = await fetch(url, { headers: { origin } });
  assert.deepEqual(["allow-origin", "expose-headers"].map((it) => headers.get(`access-control-${it}`)), [origin, "ETag"]);
}

await acme.api(`PUT /r2/buckets/files/domains/custom/${cdn}`, { enabled: false });
assert.equal(await status(cdn), 404);
await acme.api(`PUT /r2/buckets/files/domains/custom/${cdn}`, { enabled: true });
assert.equal(await status(cdn), 200);
await api("DELETE /operator/tenants/acme/domains/*example.com");
await acme.api("PUT /r2/buckets/files/domains/managed", { enabled: false });
assert.deepEqual([await status(cdn), await status(domain)], [404, 404]);
