// What every function's entry module imports. Internal modules are closed to it.

import "leasehold:marks";

export { watchClass } from "leasehold:answered";
export { logHandlers, markSpansOf } from "leasehold:logs";
export { StubProxy, offer } from "leasehold:passing";
