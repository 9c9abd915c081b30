// The function doesn't export the class, so each instance waits.
export const write = (env, mark) => env.IT.createBatch([{ id: mark }]);
export const read = (env, mark) =>
  env.IT.get(mark).then(() => true, (error) => (error.message === "instance.not_found" ? false : Promise.reject(error)));
