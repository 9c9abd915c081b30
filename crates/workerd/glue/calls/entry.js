// What every function's entry module imports. Internal modules are closed to it.

export { watchClass } from "leasehold:answered";
export { StubProxy, offer } from "leasehold:passing";
