// With no consumer, a message stays in the backlog. Each mark is one bit of the backlog's size.
const bytes = (mark) => 1 << mark.length;

export const write = (env, mark) => env.IT.send(new Uint8Array(bytes(mark)), { contentType: "bytes" });
export const read = async (env, mark) => ((await env.IT.metrics()).backlogBytes & bytes(mark)) > 0;
