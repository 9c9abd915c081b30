//! The release archive: the binary, the pinned workerd beside it, and the files that an operator edits.

mod guided;

use std::{env::consts::ARCH, fs, path::Path, process::Command};

use anyhow::Result;
use leasehold_runtime::Tools;

use crate::checks::run;

pub fn build() -> Result<()> {
    let leasehold = guided::build()?;
    let workerd = tokio::runtime::Runtime::new()?.block_on(Tools::new(Tools::default_cache()).workerd())?;

    let name = format!("leasehold-{}-linux-{ARCH}", env!("CARGO_PKG_VERSION"));
    let folder = Path::new("dist").join(&name);
    if folder.exists() {
        fs::remove_dir_all(&folder)?;
    }
    fs::create_dir_all(folder.join("examples"))?;
    let copy = |files: &[&str], to: &Path| run(Command::new("cp").arg("-r").args(files).arg(to));
    copy(&["README.md", "CHANGELOG.md", "docs", "packaging"], &folder)?;
    copy(&["examples/tickets"], &folder.join("examples"))?;
    fs::copy(leasehold, folder.join("leasehold"))?;
    fs::copy(workerd, folder.join("workerd"))?;

    let archive = format!("dist/{name}.tar.gz");
    let leave_out = ["--exclude=node_modules", "--exclude=.wrangler", "--owner=0", "--group=0"];
    run(Command::new("tar").args(leave_out).args(["-czf", &archive, "-C", "dist", &name]))?;
    fs::remove_dir_all(folder)?;
    println!("{archive}");
    Ok(())
}
