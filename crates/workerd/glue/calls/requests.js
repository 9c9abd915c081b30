// Tells apart the requests that overlap in one isolate, so that each can keep to one connection.
//
// workerd has no way to ask which request is running. But each has a `/tmp` of its own, so one that needs a
// connection is given a number there.

import files from "cloudflare-internal:filesystem";
import { tellRequestsApartWith } from "leasehold:ways";

const PATH = new URL("file:///tmp/.leasehold-request");
const { Float64Array: Numbers } = globalThis;
let requests = 0;

tellRequestsApartWith(() => {
  try {
    if (files.stat(PATH, {})) return new Numbers(files.readAll(PATH).buffer)[0];
    files.writeAll(PATH, new Numbers([++requests]), { exclusive: true, append: false });
    return requests;
  } catch {
    // The request then shares its place with others, and may open more connections.
    return 0;
  }
});
