// What a key and a presigned URL open, and when they stop.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { GetObjectCommand, PutObjectCommand } from "@aws-sdk/client-s3";
import { getSignedUrl } from "@aws-sdk/s3-request-presigner";
import { AwsClient } from "aws4fetch";
import { until } from "../cluster.js";
import { api, bytesOf, createTenant, keyOf, refused } from "./setup.js";

const [acme, rival] = [await createTenant("acme"), await createTenant("rival")];
const s3 = acme.client();
const secret = { Bucket: "files", Key: "secret" };
await s3.createBucket({ Bucket: "files" });
await s3.putObject({ ...secret, Body: "acme's" });
const status = async (url, init) => (await fetch(url, init)).status;

// Another tenant, at either endpoint, by the bucket's name or by its id.
const { bucketId } = await acme.api("GET /r2/buckets/files/domains/managed");
await rival.client().createBucket({ Bucket: "loot" });
await refused(acme.client({ credentials: rival.key }).getObject(secret), "InvalidAccessKeyId");
for (const Bucket of ["files", bucketId]) {
  await refused(rival.client().getObject({ ...secret, Bucket }), "NoSuchBucket");
  await refused(rival.client().copyObject({ Bucket: "loot", Key: "a", CopySource: `${Bucket}/secret` }), "NoSuchBucket");
}
assert.equal(await status(`${acme.endpoint()}/files/secret`), 403);

// The hash that the catalog holds, which a token's id is the start of, signs nothing.
const stored = createHash("sha256").update(Buffer.from(acme.key.secretAccessKey, "hex")).digest("hex");
assert(stored.startsWith(acme.key.accessKeyId));
await refused(acme.client({ credentials: { ...acme.key, secretAccessKey: stored } }).getObject(secret), "SignatureDoesNotMatch");

const upload = await getSignedUrl(s3, new PutObjectCommand({ Bucket: "files", Key: "photo", Metadata: { by: "ann" } }));
assert.equal(await status(upload, { method: "PUT", body: "a photo" }), 200);
assert.deepEqual((await s3.headObject({ Bucket: "files", Key: "photo" })).Metadata, { by: "ann" });
assert.equal(await status(upload, { method: "PUT", headers: { "x-amz-copy-source": "files/secret" } }), 403);
assert.equal(await status(upload.replace("/photo", "/secret"), { method: "PUT", body: "x" }), 403);
assert.deepEqual([await status(upload), await status(upload, { method: "DELETE" })], [403, 403]);

const signer = new AwsClient({ ...acme.key, service: "s3", region: "auto" });
const presign = async (seconds, aws) =>
  (await signer.sign(`${acme.endpoint(1)}/files/photo?X-Amz-Expires=${seconds}`, { aws: { signQuery: true, ...aws } })).url;
assert.equal(await (await fetch(await presign(600))).text(), "a photo");
const datetime = new Date(Date.now() - 61_000).toISOString().replace(/[:-]|\.\d+/g, "");
assert.equal(await status(await presign(60, { datetime })), 403);

const clientWith = async (name, terms) =>
  acme.client({ node: 1, credentials: keyOf(await api(`PUT /operator/tenants/acme/tokens/${name}`, terms)) });
const reader = await clientWith("reader", { read_only: true });
assert.equal(String(await bytesOf(reader.getObject(secret))), "acme's");
await refused(reader.putObject({ ...secret, Body: "x" }), "AccessDenied");
await refused(reader.deleteObjects({ Bucket: "files", Delete: { Objects: [{ Key: "secret" }] } }), "AccessDenied");
await refused(reader.createBucket({ Bucket: "more" }), "AccessDenied");
await refused((await clientWith("deployer", { function: "app" })).getObject(secret), "AccessDenied");
const brief = await clientWith("brief", { expires_on: new Date(Date.now() + 8000).toISOString() });

const link = await getSignedUrl(reader, new GetObjectCommand(secret));
assert.equal(await status(link), 200);
await api("PATCH /operator/tenants/acme", { suspended: true });
assert.equal(await status(link), 403);
await api("PATCH /operator/tenants/acme", { suspended: false });
assert.equal(await status(link), 200);
await api("DELETE /operator/tenants/acme/tokens/reader");
assert.equal(await status(link), 403);
await until(() => brief.listBuckets().then(() => false, (error) => error.name === "AccessDenied"));

const { token, notes } = (await acme.api("GET /audit")).entries.find((entry) => entry.path === "/s3/files");
assert.deepEqual([token, notes], [acme.key.accessKeyId, ["created the R2 bucket files"]]);
