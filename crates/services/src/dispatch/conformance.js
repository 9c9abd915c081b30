// A mark is a script of that name, which only the API can upload.
export const read = (env, mark) =>
  env.IT.get(mark).fetch("http://script/").then(({ ok }) => ok, (error) => (error.message.startsWith("Worker not found") ? false : Promise.reject(error)));
