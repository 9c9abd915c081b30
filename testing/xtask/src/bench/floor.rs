//! Stock workerd with a process for each function, native objects and no durability.

use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use leasehold_check::Script;
use leasehold_testbed::{Child, Launch, Scratch, free_address};

/// Starts one function, and doesn't wait for it.
pub fn start(
    workerd: &Path,
    scratch: &Scratch,
    script: &Script,
    cores: &[usize],
) -> Result<(Child, SocketAddr)> {
    let (address, folder) = (free_address(), &script.name);
    script.modules.iter().for_each(|(name, text)| scratch.write(&format!("{folder}/{name}"), text));
    scratch.write(&format!("{folder}/config.capnp"), config(script, address)?);
    std::fs::create_dir(scratch.join(folder).join("data"))?;
    let mut command = Launch::on_cores(cores).command(workerd);
    command.args(["serve", "--experimental", "--multithreaded=off", "config.capnp"]);
    let log = scratch.join(folder).with_extension("log");
    Ok((Child::spawn(command.current_dir(scratch.join(folder)), &log), address))
}

fn config(script: &Script, address: SocketAddr) -> Result<String> {
    let module = |(name, _): &(String, String)| {
        let kind = if name.ends_with(".js") { "esModule" } else { "text" };
        format!(r#"(name = "{name}", {kind} = embed "{name}")"#)
    };
    let modules = script.modules.iter().map(module).collect::<Vec<_>>().join(", ");
    let (mut bindings, mut classes) = (Vec::new(), Vec::new());
    for binding in script.metadata["bindings"].as_array().context("a script's bindings")? {
        let (name, class) = (&binding["name"], &binding["class_name"]);
        if class.is_string() {
            bindings.push(format!("(name = {name}, durableObjectNamespace = {class})"));
            classes.push(format!("(className = {class}, uniqueKey = {class}, enableSql = true)"));
        } else {
            bindings.push(format!("(name = {name}, json = {:?})", binding["json"].to_string()));
        }
    }
    let (bindings, classes, date) =
        (bindings.join(", "), classes.join(", "), &script.metadata["compatibility_date"]);
    Ok(format!(
        r#"using Workerd = import "/workerd/workerd.capnp";
        const config :Workerd.Config = (
          services = [
            (name = "disk", disk = (path = "data", writable = true)),
            (name = "main", worker = (modules = [{modules}], compatibilityDate = {date}, bindings = [{bindings}],
              durableObjectNamespaces = [{classes}], durableObjectStorage = (localDisk = "disk")))],
          sockets = [(name = "http", address = "{address}", http = (), service = "main")]);"#
    ))
}
