# The projects of this suite, for stock workerd.

using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  sockets = [(name = "http", service = "functions")],
  services = [
    (name = "functions", worker = (
      modules = [(name = "functions/index.js", esModule = embed "index.js"), (name = "runner.js", esModule = embed "../runner.js")],
      compatibilityDate = "2026-04-01",
      bindings = [
        (name = "CALLEE", service = "callee"),
        (name = "SEATS", service = (name = "callee", entrypoint = "Seats", props = (json = "{\"venue\":\"hall\",\"rows\":[1,2]}"))),
        (name = "BARE", service = (name = "callee", entrypoint = "Seats")),
        (name = "UNBOUND", service = "unbound"),
        (name = "LEGACY", service = "legacy"),
        (name = "TALLIES", durableObjectNamespace = (className = "Tally", serviceName = "callee")),
      ],
    )),
    (name = "callee", worker = (
      modules = [(name = "index.js", esModule = embed "callee/index.js")],
      compatibilityDate = "2026-04-01",
      bindings = [
        (name = "FORWARDER", service = (name = "callee", entrypoint = "Forwarder")),
        (name = "TALLIES", durableObjectNamespace = "Tally"),
      ],
      durableObjectNamespaces = [(className = "Tally", uniqueKey = "tally", enableSql = true)],
      durableObjectStorage = (inMemory = void),
    )),
    (name = "unbound", worker = (
      modules = [(name = "index.js", esModule = embed "unbound/index.js")],
      compatibilityDate = "2024-06-01",
    )),
    (name = "legacy", worker = (
      serviceWorkerScript = embed "legacy/index.js",
      compatibilityDate = "2021-11-01",
      bindings = [
        (name = "CALLEE", service = "callee"),
        (name = "TALLIES", durableObjectNamespace = (className = "Tally", serviceName = "callee")),
      ],
    )),
  ],
);
