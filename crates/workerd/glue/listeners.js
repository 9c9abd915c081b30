// Goes before a service-worker script, and says which events the script listens for.
(() => {
  /** @type {Set<string>} */
  const handlers = new Set();
  /** @type {any} */
  const scope = globalThis;
  const listen = scope.addEventListener.bind(scope);
  listen("fetch", (/** @type {FetchEvent} */ event) => {
    event.respondWith(Response.json({ default: { class: false, handlers: [...handlers] } }));
    event.stopImmediatePropagation();
  });
  scope.addEventListener = (/** @type {string} */ type, /** @type {unknown[]} */ ...rest) => {
    handlers.add(type);
    listen(type, ...rest);
  };
})();
