// A model keeps nothing, so there is nothing to read.
export const write = (env) => env.IT.models();
