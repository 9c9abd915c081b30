# Stock workerd has no dispatch namespaces, so it reaches the same script by service bindings.
using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  sockets = [(name = "http", service = "dispatch")],
  services = [
    (name = "dispatch", worker = (
      modules = [(name = "dispatch/index.js", esModule = embed "index.js"), (name = "runner.js", esModule = embed "../runner.js")],
      compatibilityDate = "2026-06-01",
      bindings = [(name = "USER", service = "user"), (name = "WITH_PROPS", service = (name = "user", props = (json = "{\"plan\":[\"a b\"]}")))],
    )),
    (name = "user", worker = (modules = [(name = "user.js", esModule = embed "user.js")], compatibilityDate = "2026-06-01")),
  ],
);
