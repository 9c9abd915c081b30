import { differs, outcome, outcomes } from "../runner.js";
import { digest, pattern } from "./bytes.js";

const PART = 5 << 20;

/** All that is the same from run to run. */
function seen(object) {
  if (object === null) return null;
  const { key, size, etag, httpEtag, httpMetadata, customMetadata, range, storageClass, checksums, version, uploaded } = object;
  const plausible = /^[0-9a-f]{32}$/.test(version) && Math.abs(uploaded - Date.now()) < 60_000;
  return { key, size, etag, httpEtag, httpMetadata, customMetadata, range, storageClass, sums: checksums.toJSON(), plausible };
}

async function read(object) {
  return object && { range: object.range, text: await object.text?.() };
}

const listed = ({ objects, delimitedPrefixes, truncated }) => [objects.map(({ key }) => key), delimitedPrefixes, truncated];

async function pages(bucket, options) {
  const found = [];
  let page;
  do {
    page = await bucket.list({ ...options, cursor: page?.cursor });
    found.push(listed(page));
  } while (page.truncated);
  return found;
}

const metadata = {
  httpMetadata: {
    contentType: "text/x-é",
    contentLanguage: "en",
    contentDisposition: "inline",
    contentEncoding: "gzip",
    cacheControl: "no-cache",
    cacheExpiry: new Date(2e12),
  },
  customMetadata: { zebra: "☃", Apple: "" },
};

export default {
  async r2PutHeadGet({ env: { R2 }, name }) {
    const put = await R2.put(name, "hello", { ...metadata, storageClass: "InfrequentAccess" });
    const got = await R2.get(name);
    const headers = new Headers();
    got.writeHttpMetadata(headers);
    return [seen(put), seen(await R2.head(name)), seen(got), await got.text(), headers, put.version === got.version];
  },
  async r2BodyKinds({ env: { R2 }, name }) {
    const found = [];
    for (const body of [null, "", pattern(7), new Blob(["blob"]), new Response("stream").body]) {
      found.push(seen(await R2.put(name, body)), await (await R2.get(name)).arrayBuffer());
    }
    return found;
  },
  async r2Delete({ env: { R2 }, name }) {
    await Promise.all(["a", "b", "c", "d"].map((key) => R2.put(`${name}/${key}`, key)));
    await R2.delete(`${name}/a`);
    await R2.delete([`${name}/b`, `${name}/d`, `${name}/never`]);
    await R2.delete([]);
    return [await R2.head(`${name}/a`), await R2.get(`${name}/b`), listed(await R2.list({ prefix: `${name}/` }))];
  },
  async r2Ranges({ env: { R2 }, name }) {
    await R2.put(name, "0123456789");
    const ranges = [{}, { offset: 3 }, { length: 4 }, { offset: 8, length: 9 }, { suffix: 3 }, { suffix: 99 }, { offset: 10 }];
    ranges.push({ offset: 11 }, { length: 0 }, { suffix: 0 });
    return outcomes(ranges.map((range) => async () => read(await R2.get(name, { range }))));
  },
  async r2RangeHeaders({ env: { R2 }, name }) {
    await R2.put(name, "0123456789");
    const headers = ["bytes=2-4", "bytes=7-", "bytes=-2", "bytes=5-99", "bytes=0-1,4-5", "bytes=20-", "bytes=4-2", "lines=1-2"];
    return outcomes(headers.map((range) => async () => read(await R2.get(name, { range: new Headers({ range }) }))));
  },
  async r2RangesOfALargeBody({ env: { R2 }, name }) {
    const put = await R2.put(name, pattern((6 << 20) + 3));
    const ranges = [{ offset: 65_535, length: 2 }, { offset: (4 << 20) - 70_000, length: 140_001 }, { suffix: 5 }, {}];
    const sums = ranges.map(async (range) => digest("MD5", await (await R2.get(name, { range })).arrayBuffer()));
    return [put.etag, await Promise.all(sums)];
  },
  async r2ConditionalGet({ env: { R2 }, name }) {
    const { etag, httpEtag, uploaded } = await R2.put(name, "body");
    const [earlier, later] = [new Date(+uploaded - 5000), new Date(+uploaded + 5000)];
    const conditions = [
      ...[etag, "other", "*"].flatMap((tag) => [{ etagMatches: tag }, { etagDoesNotMatch: tag }]),
      ...[earlier, uploaded, later].flatMap((date) => [{ uploadedBefore: date }, { uploadedAfter: date }]),
      { etagMatches: etag, uploadedBefore: earlier },
      { etagDoesNotMatch: "other", uploadedAfter: later },
      new Headers({ "if-match": `W/${httpEtag}` }),
      new Headers({ "if-none-match": `"a", W/${httpEtag}` }),
      new Headers({ "if-modified-since": uploaded.toUTCString() }),
    ];
    return outcomes(conditions.map((onlyIf) => async () => read(await R2.get(name, { onlyIf }))));
  },
  async r2ConditionalPut({ env: { R2 }, name }) {
    await R2.delete(name);
    const put = async (body, onlyIf) => (await R2.put(name, body, { onlyIf }))?.etag ?? null;
    const absent = [await put("a", { etagMatches: "*" }), await put("b", { uploadedAfter: new Date(0) })];
    const first = await put("c", { etagDoesNotMatch: "*" });
    const present = [await put(pattern(99_999), { etagDoesNotMatch: "*" }), await put("e", { etagMatches: first }), await put("f", { etagMatches: first })];
    return [absent, first, present, await (await R2.get(name)).text()];
  },
  async r2OneWinnerOfARace({ env: { R2 }, name }) {
    await R2.delete(name);
    const puts = Array.from({ length: 6 }, (_, index) => R2.put(name, `${index}`, { onlyIf: { etagDoesNotMatch: "*" } }));
    const winners = (await Promise.all(puts)).filter(Boolean);
    return [winners.length, winners[0].etag === (await R2.head(name)).etag];
  },
  async r2Checksums({ env: { R2 }, name }) {
    const body = pattern(100_000);
    const found = [];
    for (const [field, algorithm] of Object.entries({ md5: "MD5", sha1: "SHA-1", sha256: "SHA-256", sha384: "SHA-384", sha512: "SHA-512" })) {
      const options = { [field]: await digest(algorithm, body) };
      await R2.put(name, body, options);
      found.push(await outcome(() => R2.put(name, "other", options)), seen(await R2.head(name)));
    }
    return found;
  },
  r2Limits: ({ env: { R2 }, name }) =>
    outcomes([
      () => R2.put("k".repeat(1025), "v"),
      () => R2.get("k".repeat(1025)),
      () => R2.delete(["k".repeat(1025)]),
      () => R2.put(name, "v", { customMetadata: { k: "v".repeat(8192) } }),
      () => R2.put(name, "v", { customMetadata: { k: "☃".repeat(4096) } }),
      async () => (await R2.put(name.padEnd(1024, "k"), "v", { customMetadata: { k: "v".repeat(8191) } })).size,
      () => R2.list({ limit: 0 }),
      () => R2.list({ limit: 1001 }),
    ]),
  async r2OddKeys({ env: { R2 }, name }) {
    const keys = ["", "dir/", "dir//x", "a b+c%20", "?#", "\\", "😀", "\uffff", "CASE", "case"];
    await Promise.all(keys.map((key) => R2.put(`${name}/${key}`, key)));
    const bodies = await Promise.all(keys.map(async (key) => (await R2.get(`${name}/${key}`)).text()));
    return [bodies, listed(await R2.list({ prefix: `${name}/` })), listed(await R2.list({ prefix: `${name}/dir/`, delimiter: "/" }))];
  },
  r2DotsInKeys: differs({ returned: "dots" }, ({ env: { R2 }, name }) =>
    outcome(async () => (await R2.put(`${name}/../x`, "dots")) && (await R2.get(`${name}/../x`)).text()),
  ),
  async r2ListWithDelimiters({ env: { R2 }, name }) {
    const keys = ["a", "a/1", "a/2", "a/3/x", "a0", "b::1", "b::2/x", "c/1", "d"];
    await Promise.all(keys.map((key) => R2.put(`${name}/${key}`, "")));
    const prefix = `${name}/`;
    const options = [{ delimiter: "/" }, { delimiter: "/", limit: 2 }, { delimiter: "::" }, { limit: 4 }, { prefix: `${prefix}a/`, delimiter: "/" }];
    options.push({ startAfter: `${prefix}a/2` }, { startAfter: `${prefix}a/`, delimiter: "/" }, { prefix: `${prefix}none` });
    return Promise.all(options.map((more) => pages(R2, { prefix, ...more })));
  },
  async r2ListIncludes({ env: { R2 }, name }) {
    await R2.put(name, "v", metadata);
    const includes = [undefined, ["httpMetadata"], ["customMetadata"], ["httpMetadata", "customMetadata"]];
    return Promise.all(includes.map(async (include) => (await R2.list({ prefix: name, include })).objects.map(seen)));
  },
  async r2LongDescriptionsAreListedInFull({ env: { R2 }, name }) {
    const customMetadata = { k: "v".repeat(8000) };
    await Promise.all(Array.from({ length: 140 }, (_, index) => R2.put(`${name}/${index}`, "", { customMetadata })));
    return (await pages(R2, { prefix: name, include: ["customMetadata"] })).flatMap(([keys]) => keys);
  },
  async r2Multipart({ env: { R2 }, name }) {
    const { uploadId } = await R2.createMultipartUpload(name, metadata);
    const upload = R2.resumeMultipartUpload(name, uploadId);
    await upload.uploadPart(1, "replaced");
    await upload.uploadPart(9, "left out");
    const parts = [await upload.uploadPart(1, pattern(PART, 1)), await upload.uploadPart(3, pattern(PART, 3)), await upload.uploadPart(7, "end")];
    const done = await upload.complete(parts);
    const across = await R2.get(name, { range: { offset: PART - 2, length: PART + 4 } });
    return [parts, seen(done), await digest("MD5", await across.arrayBuffer()), await outcome(() => upload.uploadPart(1, "late"))];
  },
  async r2MultipartRefusals({ env: { R2 }, name }) {
    const upload = await R2.createMultipartUpload(name);
    const bodies = ["small", "small", new Uint8Array(PART), new Uint8Array(PART + 1)];
    const [one, two, three, four] = await Promise.all(bodies.map((body, index) => upload.uploadPart(index + 1, body)));
    const lists = [[one, two], [three, four], [one, one], [{ ...one, etag: "0".repeat(32) }], [{ ...one, partNumber: 5 }]];
    const otherKey = R2.resumeMultipartUpload(`${name}-other`, upload.uploadId);
    return [await outcomes([...lists.map((parts) => () => upload.complete(parts)), () => otherKey.uploadPart(1, "x")]), await R2.head(name)];
  },
  async r2MultipartAbort({ env: { R2 }, name }) {
    await R2.put(name, "kept");
    const upload = await R2.createMultipartUpload(name);
    const part = await upload.uploadPart(1, "dropped");
    await upload.abort();
    return [await outcomes([() => upload.abort(), () => upload.complete([part]), () => upload.uploadPart(2, "x")]), await read(await R2.get(name))];
  },
};
