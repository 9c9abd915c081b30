// Tenants, keys and clients on the cluster whose file is the first argument.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import dns from "node:dns";
import { readFileSync } from "node:fs";
import { S3 } from "@aws-sdk/client-s3";

// Every name leads to the cluster, as behind a wildcard in DNS.
const { lookup } = dns;
dns.lookup = (_, ...rest) => lookup("127.0.0.1", ...rest);

export const cluster = JSON.parse(readFileSync(process.argv[2], "utf8"));

export const at = (host, node = 0) => `http://${host}:${new URL(cluster.nodes[node].url).port}`;

/** Calls Cloudflare's API, or the operator's. */
export async function api(request, body) {
  const [method, path] = request.split(" ");
  const headers = { authorization: `Bearer ${cluster.api_token}` };
  const sent = body instanceof FormData ? body : JSON.stringify(body);
  const { success, errors, result } = await (await fetch(cluster.api_url + path, { method, headers, body: sent })).json();
  assert(success, JSON.stringify(errors));
  return result;
}

export const keyOf = ({ id, token }) => ({
  accessKeyId: id,
  secretAccessKey: createHash("sha256").update(token).digest("hex"),
});

export async function createTenant(name) {
  const token = await api("POST /operator/tenants", { name });
  const endpoint = (node) => at(`r2-storage.${name}.localhost`, node);
  return {
    id: token.account_id,
    key: keyOf(token),
    endpoint,
    api: (request, body) => api(request.replace(" ", ` /accounts/${token.account_id}`), body),
    client: ({ node, ...options } = {}) =>
      new S3({ region: "auto", endpoint: endpoint(node), credentials: keyOf(token), maxAttempts: 1, ...options }),
  };
}

/** Deploys `worker.js` as `app`, bound to one bucket. */
export async function deploy(tenant, bucket) {
  const form = new FormData();
  const bindings = [{ type: "r2_bucket", name: "BUCKET", bucket_name: bucket }];
  form.set("metadata", JSON.stringify({ main_module: "worker.js", compatibility_date: "2026-01-01", bindings }));
  for (const [name, path] of [["worker.js", "./worker.js"], ["aws4fetch", "aws4fetch"]]) {
    const text = readFileSync(new URL(import.meta.resolve(path)));
    form.set(name, new File([text], name, { type: "application/javascript+module" }));
  }
  await tenant.api("PUT /workers/scripts/app", form);
}

export const refused = (promise, name) => assert.rejects(promise, { name });

export const bytesOf = async (answer) => Buffer.from(await (await answer).Body.transformToByteArray());

export const keysOf = async (answer) => ((await answer).Contents ?? []).map((object) => object.Key);
