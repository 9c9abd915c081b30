// Large enough to lie in a file of its own.
const value = (mark) => mark.repeat(1 << 18);

export const write = (env, mark) => env.IT.put(mark, value(mark));
export const read = async (env, mark) => (await (await env.IT.get(mark))?.text()) === value(mark);
