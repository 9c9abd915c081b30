# workerd reads no service binding from a wrangler.json.
using Workerd = import "/workerd/workerd.capnp";

const config :Workerd.Config = (
  sockets = [(name = "http", service = "loader")],
  services = [
    (name = "disk", disk = (path = ".", writable = true)),
    (name = "loader", worker = (
      modules = [(name = "loader/index.js", esModule = embed "index.js"), (name = "runner.js", esModule = embed "../runner.js")],
      compatibilityDate = "2026-06-01",
      bindings = [
        (name = "LOADER", workerLoader = ()),
        (name = "OTHER", workerLoader = ()),
        (name = "ECHO", service = (name = "loader", entrypoint = "Echo")),
        (name = "PARENTS", durableObjectNamespace = "Parent"),
      ],
      durableObjectNamespaces = [(className = "Parent", uniqueKey = "parents", enableSql = true)],
      durableObjectStorage = (localDisk = "disk"),
    )),
  ],
);
