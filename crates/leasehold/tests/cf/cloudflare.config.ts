import { bindings, defineConfig, exports } from "cf/config";

export default defineConfig({
  worker: {
    name: "box-office",
    compatibilityDate: "2026-01-01",
    entrypoint: "worker.js",
    exports: { Till: exports.durableObject({ storage: "sqlite" }) },
    env: { ORDERS: bindings.d1({ name: "orders" }), TILLS: bindings.durableObject({ worker: "box-office", exportName: "Till" }) },
  },
});
