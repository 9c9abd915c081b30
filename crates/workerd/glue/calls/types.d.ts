/** A connection that workerd believes leads to another workerd's debug port. */
interface DebugPortClient {
  getEntrypoint(service: string): Fetcher;
}

/** The ways to this process's node. */
interface NodeBindings {
  address: string;
  /** How deep in a possible loop all of this process's requests are. */
  depth: number;
  debugPort: { connect(address: string): DebugPortClient };
  /** An `external` service at the same address. */
  gateway: Fetcher & Record<string, any>;
}

/** Each of `namespaces` is also the name of a binding to that namespace. */
type SetupBindings = NodeBindings & {
  /** One proves that orders are the node's. The next tells them from clients' requests to an object. The last is a host of the node's. */
  secrets: { orders: string; objects: string; bookmarks: string };
  isDrill: boolean;
  namespaces: string[];
  /** Those whose classes are other functions'. */
  foreign: string[];
  jurisdictions: Record<string, string>;
} & Record<string, any>;

declare module "cloudflare-internal:workers" {
  const workers: {
    WorkerEntrypoint: { new (ctx: unknown, env: unknown): object; prototype: any };
    DurableObject: { prototype: object };
    RpcTarget: { prototype: object };
    onHibernate: symbol;
    retryable(...methods: Function[]): void;
    waitUntil(work: Promise<unknown>): void;
  };
  export default workers;
}

interface ContextStore<T> {
  getStore(): T | undefined;
  run<R>(store: T, call: () => R): R;
}

declare module "node-internal:async_hooks" {
  const hooks: { AsyncLocalStorage: { new <T>(): ContextStore<T> } };
  export default hooks;
}

declare module "node-internal:buffer" {
  const buffers: { compare(one: Uint8Array, other: Uint8Array): number };
  export default buffers;
}

declare module "node-internal:util" {
  const util: { isProxy(value: unknown): boolean };
  export default util;
}

/** What a proxy stands for. `stub` tells apart the stubs that have the same target. */
interface ProxyProps {
  target: string;
  stub?: number;
  /** Present if the target is an export of this process. */
  options?: { props: unknown; version: unknown };
  /** Set when the node itself is the caller. */
  translator?: boolean;
}

interface Exports {
  [name: string]: unknown;
  __leasehold_stub?: (options: { props: ProxyProps }) => object;
}

declare module "cloudflare-internal:env" {
  const current: {
    getCurrentEnv(): Record<string, unknown> | undefined;
    getCurrentExports(): Exports | undefined;
  };
  export default current;
}

declare module "cloudflare-internal:filesystem" {
  const files: {
    stat(path: URL, options: object): object | null;
    readAll(path: URL): Uint8Array<ArrayBuffer>;
    writeAll(path: URL, data: ArrayBufferView, options: { exclusive: boolean; append: boolean }): number;
  };
  export default files;
}

/** Workers' types don't put these on `globalThis`. */
interface BodyBuiltIns {
  AbortController: typeof AbortController;
  FixedLengthStream: typeof FixedLengthStream;
  FormData: typeof FormData;
  IdentityTransformStream: typeof IdentityTransformStream;
  ReadableStream: typeof ReadableStream;
  Request: typeof Request;
  Response: typeof Response;
  TextEncoder: typeof TextEncoder;
  URLSearchParams: typeof URLSearchParams;
  crypto: Crypto;
}
