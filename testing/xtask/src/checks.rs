//! The linters, with whatever they need installed first. Nothing is installed system-wide.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use leasehold_testbed::tools;

/// The path that it was started by. A build may have replaced the file since.
pub fn this_program() -> Result<PathBuf> {
    Ok(env::current_exe()?.with_file_name("xtask"))
}

/// Reports every failure, not only the first.
pub fn all(results: impl Iterator<Item = Result<()>>) -> Result<()> {
    let failures = Vec::from_iter(results.filter_map(Result::err).map(|error| error.to_string()));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

pub fn simulate(arguments: &[String]) -> Result<()> {
    run(cargo("run --quiet --package leasehold-sim --features flaws --").args(arguments))
}

/// Runs every linter, even after one has failed.
pub fn lint() -> Result<()> {
    install_packages()?;
    // In a folder of its own, Clippy and a build don't wait for each other.
    let mut clippy = cargo("clippy --quiet --workspace --all-targets --all-features -- -D warnings");
    clippy.env("CARGO_TARGET_DIR", this_program()?.with_file_name("../lint"));
    let mut linters = vec![cargo("fmt --all --check"), clippy, node_tool("oxlint", ["--deny-warnings"])?];
    linters.push(node_tool("dockerfile-utils", ["lint", "packaging/Dockerfile"])?);
    for project in find(Path::new("."), &["tsconfig.json", "jsconfig.json"])? {
        linters.push(node_tool("tsc", ["--project", &project.to_string_lossy()])?);
    }
    for page in ["examples/tickets/src/page.html", "examples/tickets/big-sale/src/page.html"] {
        let script = inline_script(page)?;
        let script = script.to_string_lossy();
        linters.push(node_tool("oxlint", ["--deny-warnings", "--no-ignore", &script])?);
        let mut types = node_tool("tsc", ["--ignoreConfig", "--noEmit", "--checkJs", "--strict", &script])?;
        types.args(["--target", "esnext", "--module", "preserve", "--moduleDetection", "force"]);
        linters.push(types);
    }
    all(linters.iter_mut().map(run))
}

/// Copies a page's script to a file, each line at the number that it had.
fn inline_script(page: &str) -> Result<PathBuf> {
    let text = fs::read_to_string(page)?;
    let (before, rest) = text.split_once(r#"<script type="module">"#).context("the page has no script")?;
    let (script, _) = rest.split_once("</script>").context("the script has no end")?;
    let copy = env::current_exe()?.with_file_name(page.replace('/', "-") + ".js");
    fs::write(&copy, "\n".repeat(before.matches('\n').count()) + script)?;
    Ok(copy)
}

/// Runs `npm ci` beside each lock file that has changed since it was last run there.
pub fn install_packages() -> Result<()> {
    for lock in find(Path::new("."), &["package-lock.json"])? {
        let installed = lock.with_file_name("node_modules/.installed-lock.json");
        if fs::read(&installed).ok() != Some(fs::read(&lock)?) {
            let folder = lock.parent().context("a lock file's folder")?;
            run(with_node24("npm")?.args(["ci", "--no-audit", "--no-fund"]).current_dir(folder))?;
            fs::copy(lock, installed)?;
        }
    }
    Ok(())
}

/// The source files with one of these names.
fn find(folder: &Path, names: &[&str]) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if names.contains(&name.as_str()) {
            found.push(entry.path());
        } else if entry.file_type()?.is_dir()
            && !name.starts_with('.')
            && name != "target"
            && name != "node_modules"
        {
            found.extend(find(&entry.path(), names)?);
        }
    }
    found.sort();
    Ok(found)
}

pub fn with_node24(program: &str) -> Result<Command> {
    let path = env::var_os("PATH").unwrap_or_default();
    let node = tools::node24().with_file_name("");
    let mut command = Command::new(program);
    command.env("PATH", env::join_paths([node].into_iter().chain(env::split_paths(&path)))?);
    Ok(command)
}

fn node_tool<const N: usize>(name: &str, arguments: [&str; N]) -> Result<Command> {
    let mut command = with_node24(&format!("node_modules/.bin/{name}"))?;
    command.args(arguments);
    Ok(command)
}

/// Builds the release binary, unless another is given.
pub fn release_binary(given: Option<&Path>) -> Result<PathBuf> {
    if given.is_none() {
        run(&mut cargo("build --release --package leasehold"))?;
    }
    // This program is target/debug/xtask.
    let built = env::current_exe()?.with_file_name("../release/leasehold");
    let binary = given.unwrap_or(&built);
    binary.canonicalize().with_context(|| format!("cannot find {}", binary.display()))
}

pub fn cargo(arguments: &str) -> Command {
    let mut command = Command::new("cargo");
    // `cargo run` describes xtask in these. Build scripts that saw them change would run again.
    for (name, _) in
        env::vars().filter(|(name, _)| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
    {
        command.env_remove(name);
    }
    command.args(arguments.split(' '));
    command
}

pub fn run(command: &mut Command) -> Result<()> {
    let words = [command.get_program()].into_iter().chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {line}");
    ensure!(command.status().with_context(|| format!("starting `{line}`"))?.success(), "`{line}` failed");
    Ok(())
}
