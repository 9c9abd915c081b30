// The limit is one call, so a key that has been written is refused.
export const write = (env, mark) => env.IT.limit({ key: mark });
export const read = async (env, mark) => !(await env.IT.limit({ key: mark })).success;
