# workerd takes no service bindings from a Wrangler project.

using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  sockets = [(name = "http", service = "old-urls")],
  services = [(name = "old-urls", worker = (
    modules = [(name = "old-urls/index.js", esModule = embed "index.js"), (name = "runner.js", esModule = embed "../runner.js")],
    compatibilityDate = "2024-04-05",
    durableObjectNamespaces = [(className = "Mirror", uniqueKey = "Mirror")],
    durableObjectStorage = (inMemory = void),
    bindings = [(name = "MIRRORS", durableObjectNamespace = "Mirror"), (name = "INNER", service = (name = "old-urls", entrypoint = "Inner"))],
  ))],
);
