// What an object sees of the streams that it gives to KV, R2 and the cache. Each answer is that of workerd's own `put`.

import { DurableObject } from "cloudflare:workers";

const bytes = (text) => new TextEncoder().encode(text);
const unsized = (...chunks) => ReadableStream.from(chunks.map(bytes));
const sized = (text) => new Response(text).body;
const failing = () => new ReadableStream({ start: (it) => it.enqueue(bytes("half")), pull: (it) => it.error(new Error("it broke")) });
const outcome = (promise) => promise.then(() => "stored", (error) => error.message);
const headers = { "cache-control": "max-age=600" };

export class Putter extends DurableObject {
  async fetch(request) {
    if (request.url.endsWith("/moved")) return request.text().then(() => Response.redirect("http://any/echo", 307));
    if (request.url.endsWith("/echo")) return new Response(await request.text());
    const { KV, R2, PUTTERS } = this.env;
    const cache = caches.default;
    const seen = {};
    seen.size = (await R2.put("request", request.body)).size;

    await KV.put("whole", unsized("a", "b"), { metadata: 1 });
    const { value, metadata } = await KV.getWithMetadata("whole");
    seen.whole = [value, metadata];
    seen.failed = [await outcome(KV.put("failed", failing())), await KV.get("failed")];
    await KV.put("empty", sized(""));
    seen.empty = [await KV.get("empty"), (await R2.put("empty", sized(""))).size];

    const refused = unsized("unread");
    await Promise.allSettled([KV.put("", refused), R2.put("unsized", refused), cache.put("http://any/", new Response(refused, { status: 206 }))]);
    seen.refused = await new Response(refused).text();
    seen.unmet = await R2.put("request", sized(new Uint8Array(4 << 20)), { onlyIf: { etagMatches: "other" } });
    seen.tooLarge = await outcome(KV.put("large", sized(new Uint8Array(26 << 20))));

    const upload = await R2.createMultipartUpload("parts");
    await upload.complete([await upload.uploadPart(1, sized("part"))]);
    seen.parts = await (await R2.get("parts")).text();

    const zipped = sized("zipped").pipeThrough(new CompressionStream("gzip"));
    const response = new Response(zipped, { status: 404, headers: { ...headers, "content-encoding": "gzip" }, encodeBody: "manual" });
    await cache.put("http://any/zipped", response);
    const found = await cache.match("http://any/zipped");
    seen.cached = [found.status, await found.text(), response.bodyUsed];
    seen.uncached = [await outcome(cache.put("http://any/failed", new Response(failing(), { headers }))), await cache.match("http://any/failed")];

    // A body that is no stream can be sent again.
    const posts = ["", "a", "text", new Blob(["blob"])].map((body) => new Request("http://any/moved", { method: "POST", body }));
    const send = async (post) => (await PUTTERS.getByName("another").fetch(post)).text();
    seen.redirected = await Promise.all(posts.flatMap((post) => [post.clone(), post]).map(send));
    return Response.json(seen);
  }
}

export default { fetch: (request, env) => env.PUTTERS.getByName("one").fetch(request) };
