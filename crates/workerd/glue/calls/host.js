// What the entry module of a process that hosts objects imports. Internal modules are closed to it.

import { answerAboutMarks } from "leasehold:marks";

export { host, orders } from "leasehold:objects";

answerAboutMarks();
export { expectLoadedCode } from "leasehold:streams";
