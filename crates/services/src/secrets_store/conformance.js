// Only the API can write.
export const read = async (env, mark) => (await env.IT.get()) === mark;
