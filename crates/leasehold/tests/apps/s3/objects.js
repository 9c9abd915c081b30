// Objects, lists and multipart uploads, through the AWS SDK as it comes.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { request } from "node:http";
import { Readable } from "node:stream";
import { gzipSync } from "node:zlib";
import { paginateListObjectsV2 } from "@aws-sdk/client-s3";
import { AwsClient } from "aws4fetch";
import { at, bytesOf, createTenant, deploy, keysOf, refused } from "./setup.js";

const acme = await createTenant("acme");
const s3 = acme.client();
const Bucket = "files";
await s3.createBucket({ Bucket });
await refused(s3.createBucket({ Bucket }), "BucketAlreadyOwnedByYou");
await refused(s3.getObject({ Bucket: "other", Key: "a" }), "NoSuchBucket");
await refused(s3.getObject({ Bucket, Key: "a" }), "NoSuchKey");

// A client that is refused before it sends its body can't use that connection again.
const waiting = request(`${acme.endpoint()}/files/a`, { method: "PUT", headers: { expect: "100-continue", "content-length": 9 } });
const [refusal] = await once(waiting, "response");
assert.deepEqual([refusal.statusCode, refusal.headers.connection], [403, "close"]);
waiting.on("error", () => {}).destroy();

const ticket = { Bucket, Key: "ticket.txt" };
const { ETag } = await s3.putObject({ ...ticket, Body: "row A", ContentType: "text/plain", Metadata: { seat: "12" } });
const head = await acme.client({ node: 1, forcePathStyle: true }).headObject(ticket);
assert.deepEqual([head.ETag, head.ContentLength, head.ContentType, head.Metadata], [ETag, 5, "text/plain", { seat: "12" }]);

// The binding and a Worker's own S3 client see the same objects.
await deploy(acme, Bucket);
const app = at("app.acme.localhost");
assert.deepEqual(await (await fetch(`${app}/binding`)).json(), ["row A", { contentType: "text/plain" }, { seat: "12" }]);
const made = await s3.headObject({ Bucket, Key: "from-binding" });
assert.deepEqual([made.Metadata, made.MissingMeta], [{ row: "=?UTF-8?B?w6k=?=" }, 1]);
const body = JSON.stringify({ key: acme.key, url: `${acme.endpoint()}/files/signed` });
assert.equal(await (await fetch(`${app}/signed`, { method: "POST", body })).text(), "signed in a Worker");

const part = await s3.getObject({ ...ticket, Range: "bytes=-2", ResponseContentType: "a/b" });
assert.deepEqual([part.ContentRange, part.ContentType, String(await bytesOf(part))], ["bytes 3-4/5", "a/b", " A"]);
await refused(s3.getObject({ ...ticket, Range: "bytes=5-" }), "InvalidRange");
for (const unchanged of [{ IfNoneMatch: ETag }, { IfModifiedSince: head.LastModified }]) {
  await assert.rejects(s3.getObject({ ...ticket, ...unchanged }), (error) => error.$metadata.httpStatusCode === 304);
}
await bytesOf(s3.getObject({ ...ticket, IfUnmodifiedSince: head.LastModified }));

// None of these may change the object.
for (const [asked, name] of [
  [{ IfNoneMatch: "*" }, "PreconditionFailed"],
  [{ IfMatch: '"other"' }, "PreconditionFailed"],
  [{ ContentMD5: randomBytes(16).toString("base64") }, "BadDigest"],
  [{ ChecksumSHA256: randomBytes(32).toString("base64") }, "BadDigest"],
  [{ ServerSideEncryption: "AES256" }, "NotImplemented"],
  [{ Metadata: { word: "=?=" } }, "InvalidArgument"],
]) {
  await refused(s3.putObject({ ...ticket, Body: "row B", ...asked }), name);
}
await refused(s3.deleteObject({ ...ticket, IfMatch: ETag }), "NotImplemented");
await refused(s3.putBucketPolicy({ Bucket, Policy: "{}" }), "NotImplemented");
await refused(s3.deleteBucket({ Bucket }), "BucketNotEmpty");
const signer = new AwsClient({ ...acme.key, service: "s3", region: "auto", retries: 0 });
const removal = (key) => `<Delete><Object><Key>${key}</Key></Object></Delete>`;
const past = "<Status>Enabled</Status><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>";
const rule = (filter) => `<LifecycleConfiguration><Rule>${past}<Filter>${filter}</Filter></Rule></LifecycleConfiguration>`;
for (const [method, query, body, code, headers] of [
  ["POST", "delete", removal("ticket.txt<![CDATA[.old]]>"), "MalformedXML"],
  ["PUT", "lifecycle", rule("<Prefix><![CDATA[tmp/]]></Prefix>"), "MalformedXML"],
  ["PUT", "lifecycle", rule("tmp/"), "MalformedXML"],
  ["PUT", "lifecycle", rule("<prefix>tmp/</prefix>"), "MalformedXML"],
  ["POST", "delete", removal("ticket.txt"), "BadDigest", { "x-amz-content-sha256": "0".repeat(64) }],
]) {
  const answer = await signer.fetch(`${acme.endpoint()}/files?${query}`, { method, body, headers });
  assert.deepEqual([answer.status, /<Code>(\w+)/.exec(await answer.text())?.[1]], [400, code], body);
}
assert.equal(String(await bytesOf(s3.getObject(ticket))), "row A");

// A stream goes in chunks with its checksum last. This one is over the limit on requests to functions.
const block = randomBytes(1 << 20);
const stream = { Body: Readable.from(Array(101).fill(block)), ContentLength: 101 << 20 };
await s3.putObject({ Bucket, Key: "film", ...stream });
const end = await s3.getObject({ Bucket, Key: "film", Range: `bytes=${100 << 20}-` });
assert(end.ContentEncoding === undefined && block.equals(await bytesOf(end)));
const zipped = gzipSync("left as it is");
await s3.putObject({ Bucket, Key: "zipped", Body: zipped, ContentEncoding: "gzip" });
assert.deepEqual(await bytesOf(s3.getObject({ Bucket, Key: "zipped" })), zipped);

const odd = ["a b+c&d=%2F?.txt", "dots/../x", "döner/一", "two//slashes"].map((name) => `odd/${name}`);
for (const Key of odd) await s3.copyObject({ Bucket, Key, CopySource: "files/ticket.txt" });
assert.deepEqual((await s3.headObject({ Bucket, Key: odd[2] })).Metadata, { seat: "12" });
const pages = await Array.fromAsync(paginateListObjectsV2({ client: s3, pageSize: 3 }, { Bucket, Prefix: "odd/" }));
assert.deepEqual(await Promise.all(pages.map(keysOf)), [odd.slice(0, 3), odd.slice(3)]);
const folders = await s3.listObjects({ Bucket, Prefix: "odd/", Delimiter: "/", Marker: "odd/dots/", MaxKeys: 1 });
assert.deepEqual([folders.CommonPrefixes, folders.NextMarker], [[{ Prefix: "odd/döner/" }], "odd/döner/"]);

const upload = { Bucket, Key: "joined", UploadId: (await s3.createMultipartUpload({ Bucket, Key: "joined" })).UploadId };
const range = { CopySource: "files/film", CopySourceRange: `bytes=0-${(5 << 20) - 1}` };
const Parts = [
  { PartNumber: 1, ETag: (await s3.uploadPartCopy({ ...upload, PartNumber: 1, ...range })).CopyPartResult.ETag },
  { PartNumber: 2, ETag: (await s3.uploadPart({ ...upload, PartNumber: 2, Body: "the end" })).ETag },
];
assert.deepEqual((await s3.listParts({ ...upload, PartNumberMarker: "1" })).Parts.map((it) => it.Size), [7]);
assert.deepEqual((await s3.listMultipartUploads({ Bucket })).Uploads.map((it) => it.UploadId), [upload.UploadId]);
const complete = { ...upload, MultipartUpload: { Parts } };
await refused(s3.completeMultipartUpload({ ...complete, IfMatch: "*" }), "PreconditionFailed");
// The second is the repeat of one whose answer was lost.
assert.equal((await s3.completeMultipartUpload(complete)).ETag, (await s3.completeMultipartUpload(complete)).ETag);
await refused(s3.listParts(upload), "NoSuchUpload");
const joined = Buffer.concat([...Array(5).fill(block), Buffer.from("the end")]);
assert(joined.equals(await bytesOf(s3.getObject({ Bucket, Key: "joined" }))));
assert.equal(String(await bytesOf(s3.getObject({ Bucket, Key: "joined", PartNumber: 2 }))), "the end");

const Objects = (await keysOf(s3.listObjectsV2({ Bucket }))).map((Key) => ({ Key }));
assert.equal((await s3.deleteObjects({ Bucket, Delete: { Objects } })).Deleted.length, 10);
await s3.deleteBucket({ Bucket });
assert.deepEqual((await s3.listBuckets()).Buckets, []);
