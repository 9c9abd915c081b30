import { WorkerEntrypoint } from "cloudflare:workers";

export default class extends WorkerEntrypoint {
  fetch({ url, method, headers, body }) {
    if (url.endsWith("/throw")) throw new RangeError("sold out");
    if (url.endsWith("/moved")) return Response.redirect("http://user/new");
    if (!headers.has("upgrade")) return new Response(body ?? `${method} ${url}`, { status: 201, headers: { seen: [...headers.keys()].join() } });
    const [webSocket, near] = Object.values(new WebSocketPair());
    near.accept();
    near.addEventListener("message", ({ data }) => near.send(`${data}!`));
    return new Response(null, { status: 101, webSocket });
  }
  given() {
    return [this.ctx.props, Object.keys(this.env)];
  }
  double(callback) {
    return callback(2);
  }
  ask(other) {
    return other.given();
  }
}
