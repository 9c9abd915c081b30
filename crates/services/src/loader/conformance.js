// A loaded Worker keeps nothing, so there is nothing to read.
const code = { compatibilityDate: "2026-01-01", mainModule: "a.js", modules: { "a.js": "export default { fetch: () => new Response() }" } };
export const write = (env, mark) => env.IT.get(mark, () => code).getEntrypoint().fetch("http://loaded/");
