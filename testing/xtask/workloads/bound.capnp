using Workerd = import "/workerd/workerd.capnp";

const modules :List(Workerd.Worker.Module) = [(name = "index.js", esModule = embed "index.js")];

const config :Workerd.Config = (
  services = [
    (name = "echo", worker = (modules = .modules, compatibilityDate = "2026-04-01")),
    (name = "main", worker = (modules = .modules, compatibilityDate = "2026-04-01",
      bindings = [(name = "ECHO", service = (name = "echo", entrypoint = "Echo"))]))],
  sockets = [(name = "http", http = (), service = "main")]);
