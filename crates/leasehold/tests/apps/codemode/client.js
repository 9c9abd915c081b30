// Sends code, as a model would write it.

import assert from "node:assert/strict";
import { loseOwner, nodes, until } from "../cluster.js";

const [first, second] = nodes.map((node) => async (body) => (await fetch(`http://${node}/`, { method: "POST", body })).json());
const sell = async (node, seat) => assert.equal((await node(`async () => hall.sell("${seat}")`)).result, seat);
const crowd = (row) => Promise.all(Array.from({ length: 20 }, (_, index) => sell(index % 2 ? first : second, row + index)));

assert.deepEqual(await first('async () => { console.log("looking"); return hall.sold(); }'), { result: 0, logs: ["looking"] });
assert.match((await second(`async () => fetch("http://${nodes[0]}/")`)).error, /not permitted to access the internet/);
await crowd("A");

await loseOwner();
// A request that was sent to the dead owner fails, so start with ones that are safe to repeat.
for (const node of nodes) await until(async () => (await fetch(`http://${node}/`)).ok);
await crowd("B");
assert.match((await first('async () => hall.sell("A7")')).error, /A7 is sold/);
assert.equal((await second("async () => hall.sold()")).result, 40);
