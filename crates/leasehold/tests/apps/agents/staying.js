// Clients that never reconnect.

import assert from "node:assert/strict";
import { AgentClient } from "agents/client";
import { loseOwner, nodes, until } from "../cluster.js";

const options = { agent: "Planner", name: "main", maxRetries: 0, connectionTimeout: 60_000 };
const [ann, bob] = nodes.map((host) => new AgentClient({ ...options, host }));
const diary = new AgentClient({ ...options, host: nodes[0], path: "sub/notebook/diary" });
for (const client of [ann, bob, diary]) {
  client.addEventListener("close", ({ code }) => assert.fail(`a socket closed with ${code}`));
  await client.ready;
}
ann.setState({ goal: "ship", done: [] });
await until(() => bob.state.goal === "ship");
await diary.stub.add("before");

await loseOwner();
await bob.stub.soon("queued");
await until(() => ann.state.done.includes("queued"));
assert.deepEqual(await diary.stub.add("after"), { name: "diary", notes: ["before", "after"] });
process.exit();
