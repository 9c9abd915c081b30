// Clients that never reconnect.

import assert from "node:assert/strict";
import { PartySocket } from "partysocket";
import { loseOwner, nodes, until } from "../cluster.js";

const room = { party: "room", room: "main" };
const heard = { ann: [], bob: [] };
const [ann, bob] = Object.keys(heard).map((user, index) => {
  const socket = new PartySocket({ ...room, host: nodes[index], query: { user }, maxRetries: 0, connectionTimeout: 60_000 });
  socket.addEventListener("message", ({ data }) => heard[user].push(JSON.parse(data)));
  return socket;
});
await until(() => heard.ann.length && heard.bob.length);

await loseOwner();
await fetch(`http://${nodes[0]}/whisper`, { method: "POST", body: JSON.stringify({ ...room, user: "bob", text: "psst" }) });
ann.send("still here");
await until(() => heard.bob.length === 3);
bob.close(4000, "bye");
await until(() => heard.ann.length === 3);
assert.deepEqual(heard, {
  ann: [{ history: [] }, { line: "ann: still here" }, { left: ["bob", 4000, "bye"] }],
  bob: [{ history: [] }, { whisper: "psst" }, { line: "ann: still here" }],
});
process.exit();
