// A node dies under uploads. Every object is whole, and its events and its lifecycle rule all come to pass.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { until } from "../cluster.js";
import { bytesOf, cluster, createTenant, deploy, keysOf, refused } from "./setup.js";

const acme = await createTenant("acme");
const s3 = acme.client({ maxAttempts: 10 });
const Bucket = "files";
await s3.createBucket({ Bucket });
await s3.createBucket({ Bucket: "events" });
await deploy(acme, "events");
const { queue_id } = await acme.api("POST /queues", { queue_name: "changes" });
const settings = { batch_size: 100, max_wait_time_ms: 100 };
await acme.api(`POST /queues/${queue_id}/consumers`, { type: "worker", script_name: "app", settings });
const actions = ["PutObject", "CopyObject", "CompleteMultipartUpload", "DeleteObject", "LifecycleDeletion"];
await acme.api(`PUT /event_notifications/r2/files/configuration/queues/${queue_id}`, { rules: [{ actions }] });

const Rules = [{ ID: "old", Status: "Enabled", Filter: { Prefix: "old/" }, Expiration: { Days: 30 } }];
await s3.putBucketLifecycleConfiguration({ Bucket, LifecycleConfiguration: { Rules } });
const narrower = [{ ...Rules[0], Filter: { And: { Prefix: "old/", ObjectSizeGreaterThan: 9 } } }];
await refused(s3.putBucketLifecycleConfiguration({ Bucket, LifecycleConfiguration: { Rules: narrower } }), "NotImplemented");
assert.deepEqual((await s3.getBucketLifecycleConfiguration({ Bucket })).Rules, Rules);
const deleteObjectsTransition = { condition: { type: "Age", maxAge: 2 } };
const rules = [{ id: "tmp", enabled: true, conditions: { prefix: "tmp/" }, deleteObjectsTransition }];
await acme.api("PUT /r2/buckets/files/lifecycle", { rules });

const upload = { Bucket, Key: "film", UploadId: (await s3.createMultipartUpload({ Bucket, Key: "film" })).UploadId };
const pieces = [randomBytes(5 << 20), randomBytes(1000)];
const send = async (client, PartNumber) => {
  const { ETag } = await client.uploadPart({ ...upload, PartNumber, Body: pieces[PartNumber - 1] });
  return { PartNumber, ETag };
};
const first = await send(acme.client({ node: 1 }), 1);

const written = new Map();
const write = async (writer) => {
  for (let round = 0; round < 12; round++) {
    const [Key, Body] = [`${round % 3 ? "kept" : "tmp"}/${writer}-${round}`, randomBytes(round % 2 ? 50_000 : 50)];
    await s3.putObject({ Bucket, Key, Body });
    if (written.set(Key, Body).size === 48) process.kill(cluster.nodes[1].pid, "SIGKILL");
  }
};
await Promise.all([0, 1, 2, 3, 4, 5, 6, 7].map(write));
await s3.completeMultipartUpload({ ...upload, MultipartUpload: { Parts: [first, await send(s3, 2)] } });
const { CopyObjectResult } = await s3.copyObject({ Bucket, Key: "copy", CopySource: "files/film" });
assert(Buffer.concat(pieces).equals(await bytesOf(s3.getObject({ Bucket, Key: "copy" }))));
await s3.deleteObject({ Bucket, Key: "film" });

const keys = [...written.keys()];
const [kept, expiring] = ["kept/", "tmp/"].map((prefix) => keys.filter((key) => key.startsWith(prefix)));
const expected = [
  ...keys.map((key) => `PutObject/${key}`),
  ...expiring.map((key) => `LifecycleDeletion/${key}`),
  "CompleteMultipartUpload/film",
  "CopyObject/copy",
  "DeleteObject/film",
];
const events = () => keysOf(s3.listObjectsV2({ Bucket: "events" }));
await until(async () => (await events()).length >= expected.length);
assert.deepEqual(await events(), expected.sort());
// A put that the client repeated may have made its object again.
await until(async () => (await keysOf(s3.listObjectsV2({ Bucket, Prefix: "tmp/" }))).length === 0);
assert.deepEqual(await keysOf(s3.listObjectsV2({ Bucket })), ["copy", ...kept.sort()]);
for (const Key of kept) assert.deepEqual(await bytesOf(s3.getObject({ Bucket, Key })), written.get(Key));

const { eventTime, ...event } = JSON.parse(await bytesOf(s3.getObject({ Bucket: "events", Key: "CopyObject/copy" })));
assert.equal(eventTime, CopyObjectResult.LastModified.toISOString());
assert.deepEqual(event, {
  account: acme.id,
  action: "CopyObject",
  bucket: "files",
  object: { key: "copy", size: (5 << 20) + 1000, eTag: JSON.parse(CopyObjectResult.ETag) },
  copySource: { bucket: "files", object: "film" },
});
