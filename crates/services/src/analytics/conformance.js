// Only the operator's collector sees a point, so there is nothing to read.
export const write = (env, mark) => env.IT.writeDataPoint({ blobs: [mark] });
