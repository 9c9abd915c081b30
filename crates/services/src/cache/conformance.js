const url = (mark) => `https://example.com/${mark}`;

export const write = (_, mark) => caches.default.put(url(mark), new Response(mark, { headers: { "cache-control": "max-age=600" } }));
export const read = async (_, mark) => (await (await caches.default.match(url(mark)))?.text()) === mark;
