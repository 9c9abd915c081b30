export const write = (env, mark) => env.IT.exec(`CREATE TABLE ${mark} (id)`);
export const read = async (env, mark) => !!(await env.IT.prepare("SELECT 1 FROM sqlite_master WHERE name = ?").bind(mark).first());
