// What a visitor gets, read off the wire from the address that the function is served on.

import { connect } from "cloudflare:sockets";
import { Buffer } from "node:buffer";
import zlib from "node:zlib";
import { differs } from "../runner.js";

/** Sends `head` and `body` as they are, and returns the first bytes that come back, or all of them. */
async function exchange(front, head, body = "", { all = true } = {}) {
  const socket = connect(front);
  const lines = [...head, "Host: traffic.dev.localhost", ...(all ? ["Connection: close"] : []), "", body];
  await socket.writable.getWriter().write(Buffer.from(lines.join("\r\n")));
  const chunks = [];
  for await (const chunk of socket.readable) {
    chunks.push(chunk);
    if (!all) break;
  }
  return Buffer.concat(chunks).toString("latin1");
}

function unchunked(text) {
  const [, size, rest] = /^([\da-f]+)\r\n(.*)$/is.exec(text) ?? [];
  if (size === undefined) return "(cut short)";
  const length = parseInt(size, 16);
  return length ? rest.slice(0, length) + unchunked(rest.slice(length + 2)) : "";
}

function parsed(text) {
  const end = text.indexOf("\r\n\r\n");
  const [status, ...lines] = text.slice(0, end).split("\r\n");
  const headers = lines.map((line) => line.replace(/^[^:]+/, (name) => name.toLowerCase()));
  const body = headers.includes("transfer-encoding: chunked") ? unchunked(text.slice(end + 4)) : text.slice(end + 4);
  return { status, headers: headers.filter((line) => !/^(date|connection|cf-ray):/.test(line)).sort(), body };
}

const ask = (head, body) => async ({ front }) => parsed(await exchange(front, head, body));
const get = (path, ...headers) => ask([`GET ${path} HTTP/1.1`, ...headers]);

/** The coding that the answer names, and its body once that is undone. */
const decoded = (path, accepted) => async (addresses) => {
  const { headers, body } = await get(path, ...(accepted ? [`Accept-Encoding: ${accepted}`] : []))(addresses);
  const encoding = headers.find((line) => line.startsWith("content-encoding"))?.split(" ")[1];
  const decode = { gzip: zlib.gunzipSync, br: zlib.brotliDecompressSync }[encoding] ?? ((bytes) => bytes);
  const bytes = decode(Buffer.from(body, "latin1"));
  return [encoding, bytes[0] === 0x1f ? "(gzip)" : bytes.toString("latin1")];
};
const plain = (path, accepted) => differs([undefined, "seat ".repeat(100)], decoded(path, accepted));

export default {
  visitorTarget: get("/echo/a%2Fb//c/%E2%9C%93;x?q=a+b&q=%20|[]"),
  visitorHeaders: get("/echo", "X-Twice: 1", "x-twice: 2", "Cookie: a=1; b=2", "X-Empty:", "X-Name: Zürich"),
  visitorBody: ask(["PATCH /echo HTTP/1.1", "Content-Length: 4"], "seat"),
  visitorChunkedBody: ask(["POST /echo HTTP/1.1", "Transfer-Encoding: chunked"], "2\r\nse\r\n2\r\nat\r\n0\r\n\r\n"),
  visitorEmptyBody: ask(["POST /echo HTTP/1.1", "Content-Length: 0"]),
  visitorOddMethod: ask(["PROPFIND /echo HTTP/1.1"]),
  visitorHead: ask(["HEAD /text HTTP/1.1"]),
  answerText: get("/text"),
  answerNoContent: get("/status/204"),
  answerNotModified: get("/status/304"),
  answerStatusText: get("/status/418"),
  answerHeaders: get("/headers"),
  answerManyHeaders: get("/manyHeaders"),
  answerRedirect: get("/redirect"),
  answerStream: get("/stream"),
  answerBrokenStream: get("/stream/broken"),
  answerException: get("/throw"),
  answerGzip: decoded("/encoded/gzip", "gzip"),
  answerBrotli: decoded("/encoded/br", "gzip, br"),
  answerGzipUnasked: plain("/encoded/gzip", "identity"),
  answerGzipToASilentClient: plain("/encodedByHand"),
  answerBrotliUnasked: plain("/encoded/br", "gzip, br;q=0"),
  answerDeflateUnasked: plain("/compressed/deflate", "br"),
  answerEncodedTwice: decoded("/compressed/gzip", "gzip"),
  answerEncodedAndEmpty: differs([undefined, ""], async (addresses) => {
    const { headers, body } = await ask(["HEAD /encoded/gzip HTTP/1.1"])(addresses);
    return [headers.find((line) => line.startsWith("content-encoding")), body];
  }),
  answerEncodedByHand: decoded("/encodedByHand", "gzip"),
  async answerUpgrade({ front }) {
    const head = ["GET /socket HTTP/1.1", "Upgrade: websocket", "Connection: Upgrade", "Sec-WebSocket-Version: 13"];
    const offer = ["Sec-WebSocket-Key: c2l4dGVlbiBieXRlcyEhIQ==", "Sec-WebSocket-Protocol: seats, other"];
    return parsed(await exchange(front, [...head, ...offer], "", { all: false }));
  },
};
