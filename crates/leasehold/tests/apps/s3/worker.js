import { AwsClient } from "aws4fetch";

export default {
  async fetch(request, env) {
    const { pathname } = new URL(request.url);
    if (pathname === "/binding") {
      const object = await env.BUCKET.get("ticket.txt");
      await env.BUCKET.put("from-binding", "made here", { customMetadata: { row: "é", "no header": "x" } });
      return Response.json([await object.text(), object.httpMetadata, object.customMetadata]);
    }
    if (pathname === "/signed") {
      const { key, url } = await request.json();
      const client = new AwsClient({ ...key, service: "s3", region: "auto", retries: 0 });
      await client.fetch(url, { method: "PUT", body: "signed in a Worker" });
      return client.fetch(url);
    }
    // A route in front of a public bucket.
    return request.headers.has("x-paid") ? fetch(request) : new Response("pay first", { status: 402 });
  },

  async queue({ messages }, env) {
    await Promise.all(messages.map(({ body }) => env.BUCKET.put(`${body.action}/${body.object.key}`, JSON.stringify(body))));
  },
};
