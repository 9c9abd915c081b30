// Every config has the same database, so a mark is a table that is named after the config's stand-in user.

const message = (tag, text) => {
  const body = new TextEncoder().encode(text);
  return [...tag, 0, 0, 0, body.length + 4, ...body];
};

async function query(binding, sql) {
  const socket = binding.connect();
  const messages = [message([], `\0\x03\0\0user\0${binding.user}\0\0`), message([0x51], `${sql}\0`), message([0x58], "")];
  await socket.writable.getWriter().write(new Uint8Array(messages.flat()));
  const answer = await new Response(socket.readable).text();
  if (/FATAL|ERROR/.test(answer)) throw new Error(answer);
  return answer;
}

export const write = (env, mark) => query(env.IT, `create table if not exists ${mark}_${env.IT.user} ()`);
export const read = async (env, mark) =>
  (await query(env.IT, `select from pg_tables where tablename = '${mark}_${env.IT.user}'`)).includes("SELECT 1");
