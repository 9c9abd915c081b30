// What every function's entry module imports. Internal modules are closed to it.

export { StubProxy, offer } from "leasehold:passing";
