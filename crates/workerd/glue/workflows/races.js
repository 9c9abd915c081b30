// Counts the races that a run has open outside its steps. While it has one, the order of outcomes decides what it does.

// @ts-expect-error The module is internal to workerd, and has no published types.
import contexts from "node-internal:async_hooks";

/** @type {{ getStore(): { open: number } | undefined, run<T>(races: { open: number } | undefined, work: () => T): T }} */
export const racing = new contexts.AsyncLocalStorage();

for (const name of /** @type {const} */ (["race", "any"])) {
  /** @type {any} */ (Promise)[name] = new Proxy(Promise[name], {
    apply(native, receiver, args) {
      const [race, races] = [Reflect.apply(native, receiver, args), racing.getStore()];
      if (races) {
        const close = () => void races.open--;
        races.open++;
        race.then(close, close);
      }
      return race;
    },
  });
}
