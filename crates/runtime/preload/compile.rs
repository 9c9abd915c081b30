//! For build scripts. Stable Cargo can't depend on a shared library as an artifact, but ours need nothing beyond rustc.

use std::{env, path::PathBuf, process::Command};

/// Compiles the crate's `preload` folder to `NAME.so` in `OUT_DIR`, so that the crate can carry it as bytes.
pub fn preload_library(name: &str) {
    println!("cargo::rerun-if-changed=preload");
    let variable = |name| env::var(name).unwrap_or_else(|_| panic!("Cargo sets {name}"));
    let mut rustc = Command::new(variable("RUSTC"));
    rustc
        .args(["preload/lib.rs", "--crate-name", name, "--crate-type=cdylib", "--edition=2024"])
        .args(["-Copt-level=3", "-Clto", "-Cpanic=abort", "-Cstrip=symbols"])
        .args(["--target", &variable("TARGET")])
        .arg("-o")
        .arg(PathBuf::from(variable("OUT_DIR")).join(format!("{name}.so")));
    if let Ok(linker) = env::var("RUSTC_LINKER") {
        rustc.arg(format!("-Clinker={linker}"));
    }
    assert!(rustc.status().expect("rustc runs").success(), "the preload library did not compile");
}
