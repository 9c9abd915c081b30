// What the entry module of a process that hosts objects imports. Internal modules are closed to it.

export { host, orders } from "leasehold:objects";
export { expectLoadedCode } from "leasehold:streams";
