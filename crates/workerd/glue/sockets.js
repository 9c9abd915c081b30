// TLS for `connect()`, and so for `node:net` and `node:tls`.
//
// workerd can do TLS only on a network of its own, which the sandbox doesn't have. So it always
// asks the node for a plain tunnel, and the node does the TLS. A tunnel's request has no room but
// its host name, so that name says what is wanted. crates/outbound/src/tunnel.rs is the other end.

// @ts-expect-error The module is internal to workerd, and has no published types.
import sockets from "cloudflare-internal:sockets";

/** @typedef {{ hostname: string, port: number | string }} Address */

/** @type {(address: Address | string, options?: object) => Socket} */
const connect = sockets.connect.bind(sockets);
/** workerd leads these to a Hyperdrive binding, and ignores their options. */
const DATABASE_HOST = /\.hyperdrive\.local$|^(\[?::ffff:)?240\.0\.\d+\.\d+\]?$/;
const ignore = () => {};

/**
 * @param {"tls" | "open" | "hold" | "upgrade"} step
 * @param {string} token Ties together the steps of one `startTls`.
 * @param {Address} address
 * @param {Partial<SocketOptions>} options
 */
function tunnel(step, token, { hostname, port }, options) {
  const host = hostname.includes(":") ? `${hostname.replace(/[[\]]/g, "").replaceAll(":", "-")}.v6` : `${hostname}.name`;
  return connect({ hostname: `${step}.${token}.${host}.leasehold.invalid`, port }, { ...options, secureTransport: "off" });
}

/**
 * Makes a tunnel look like the socket that was asked for.
 * @param {Socket} socket
 * @param {Address} address
 * @param {string} secureTransport
 * @param {(options?: TlsOptions) => Socket} startTls
 */
function disguise(socket, { hostname, port }, secureTransport, startTls) {
  const opened = socket.opened.then((info) => ({ ...info, remoteAddress: `${hostname}:${port}` }));
  opened.catch(ignore);
  return Object.defineProperties(socket, {
    opened: { value: opened },
    secureTransport: { value: secureTransport },
    startTls: { value: startTls },
  });
}

/** @returns {never} */
function alreadySecure() {
  throw new TypeError("Cannot startTls on a TLS socket.");
}

/**
 * A plain socket that can be upgraded. The node is told to hold on to its connection, the plain
 * tunnel is flushed and closed, and a new tunnel takes the connection over.
 * @param {Address} address
 * @param {SocketOptions} options
 */
function upgradable(address, options) {
  const token = crypto.randomUUID().slice(-12);
  const plain = tunnel("open", token, address, options);
  let closed = false;
  plain.closed.finally(() => (closed = true)).catch(ignore);
  return disguise(plain, address, "starttls", (tls) => {
    if (closed) throw new TypeError("The connection was closed before startTls could be started.");
    if (plain.upgraded) {
      throw new TypeError("startTls has already been called on this socket, or the socket was transferred over RPC.");
    }
    Object.defineProperty(plain, "upgraded", { value: true });
    const hold = tunnel("hold", token, address, {});
    hold.closed.catch(ignore);
    hold.opened.then(() => Promise.all([hold.close(), plain.close()])).catch(ignore);
    const server = { ...address, hostname: tls?.expectedServerHostname ?? address.hostname };
    return disguise(tunnel("upgrade", token, server, options), address, "on", alreadySecure);
  });
}

/** @param {Address | string} address */
function parse(address) {
  if (typeof address !== "string") return { hostname: String(address.hostname), port: address.port };
  const url = /^([^:]+|\[.+\]|[\d:a-f]+):(\d+)$/i.exec(address);
  return url ? { hostname: String(url[1]), port: Number(url[2]) } : undefined;
}

/**
 * @param {Address | string} target
 * @param {SocketOptions} [options]
 */
sockets.connect = (target, options) => {
  const mode = options?.secureTransport;
  const address = (mode === "on" || mode === "starttls") && parse(target);
  // workerd has the right error for whatever is amiss.
  if (!options || !address || DATABASE_HOST.test(address.hostname)) return connect(target, options);
  if (mode === "starttls") return upgradable(address, options);
  return disguise(tunnel("tls", "0", address, options), address, "on", alreadySecure);
};
