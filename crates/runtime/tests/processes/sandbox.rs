//! What a process can see, read from outside through /proc.

use std::{fs, os::unix::fs::FileTypeExt};

use leasehold_runtime::{Exit, RunError, Tools};

use crate::bench::Bench;

const HELLO: &str = "export default { fetch: () => new Response('hello') }";

#[tokio::test]
async fn a_process_has_no_privilege_network_or_view() {
    let bench = Bench::new().await;
    let version = bench.deploy(bench.script(HELLO)).await;
    assert_eq!(bench.get(version, "/").await, "hello");
    let proc = format!("/proc/{}", bench.process(version).await.pid());
    let read = |file| fs::read_to_string(format!("{proc}/{file}")).unwrap();

    let status = read("status");
    for line in ["CapEff:\t0000000000000000", "CapPrm:\t0000000000000000", "NoNewPrivs:\t1", "Seccomp:\t2"] {
        assert!(status.contains(line), "{line} in {status}");
    }
    assert!(!status.contains("Uid:\t0\t"), "{status}");
    for namespace in ["user", "mnt", "pid", "net", "ipc", "uts"] {
        let of = |process| fs::read_link(format!("{process}/ns/{namespace}")).unwrap();
        assert_ne!(of(&*proc), of("/proc/self"));
    }
    assert_eq!(read("net/route").lines().skip(1).count(), 0);

    let environment = read("environ");
    let names: Vec<_> =
        environment.split_terminator('\0').filter_map(|entry| entry.split('=').next()).collect();
    assert_eq!(names, ["GLIBC_TUNABLES", "TZ", "LD_LIBRARY_PATH", "LD_PRELOAD"]);

    for mount in read("mounts").lines() {
        let [_, path, _, options, ..] = mount.split(' ').collect::<Vec<_>>()[..] else { panic!("{mount}") };
        let expected = ["/", "/workerd", "/sockets", "/dev/null", "/dev/urandom", "/sys/devices/system/cpu"]
            .contains(&path);
        assert!(expected || path.contains(".so"), "{mount}");
        assert_eq!(options.starts_with("rw"), path == "/sockets", "{mount}");
    }
}

/// A data folder keeps its path in the sandbox.
/// Whether it then gets them is up to the kernel.
#[tokio::test]
async fn a_process_of_handlers_asks_for_its_code_in_huge_pages() {
    let aligned = Tools::new(Tools::default_cache()).aligned_workerd().await.unwrap();
    let bench = Bench::with(|options| options.workerd = aligned).await;
    let version = bench.deploy(bench.script(HELLO)).await;
    assert_eq!(bench.get(version, "/").await, "hello");
    let mappings = fs::read_to_string(format!("/proc/{}/smaps", bench.process(version).await.pid())).unwrap();
    let is_advised =
        |line: &str| line.starts_with("VmFlags:") && line.contains(" ex") && line.contains(" hg");
    assert_eq!(mappings.lines().any(is_advised), fs::exists("/sys/kernel/mm/transparent_hugepage").unwrap());
}

#[tokio::test]
async fn the_nodes_sockets_take_no_name_that_a_data_folder_might_have() {
    let bench = Bench::new().await;
    let version = bench.deploy(bench.script(HELLO)).await;
    assert_eq!(bench.get(version, "/").await, "hello");
    let root = fs::read_dir(format!("/proc/{}/root", bench.process(version).await.pid())).unwrap();
    let sockets = root.map(Result::unwrap).filter(|entry| entry.file_type().unwrap().is_socket());
    let names = Vec::from_iter(sockets.map(|entry| entry.file_name().into_string().unwrap()));
    assert!(!names.is_empty() && names.iter().all(|name| name.starts_with(".leasehold-")), "{names:?}");
}

#[tokio::test]
async fn a_version_runs_only_for_its_own_tenant() {
    let mut bench = Bench::new().await;
    let (warm, cold) = (bench.deploy(bench.script(HELLO)).await, bench.deploy(bench.script(HELLO)).await);
    assert_eq!(bench.get(warm, "/").await, "hello");
    std::sync::Arc::make_mut(&mut bench.tenant).id.0[0] ^= 1;
    for version in [warm, cold] {
        assert!(matches!(bench.try_get(version, "/").await, Err(RunError::NotStarted(_))));
    }
}

#[tokio::test]
async fn an_ended_process_is_replaced_and_leaves_no_files() {
    let bench = Bench::new().await;
    let version = bench.deploy(bench.script(HELLO)).await;
    let first = bench.process(version).await;
    first.kill();
    assert_eq!(first.exited().await, Exit::Stopped);
    assert_eq!(bench.get(version, "/").await, "hello");

    let dir = fs::read_dir(&bench.dir).unwrap().next().unwrap().unwrap().path();
    // The mount point of the sandboxes, the facts that they are shown, and the one process's sockets.
    while fs::read_dir(&dir).unwrap().count() != 3 {
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn processes_start_while_an_upgrade_replaces_the_program() {
    let installed = tempfile::tempdir().unwrap();
    let program = installed.path().join("workerd");
    let bench = Bench::with(|options| {
        fs::copy(&options.workerd, &program).unwrap();
        options.workerd.clone_from(&program);
    })
    .await;
    let starts = async || {
        let version = bench.deploy(bench.script("export default { fetch: () => new Response('up') }")).await;
        assert_eq!(bench.get(version, "/").await, "up");
    };
    fs::remove_file(&program).unwrap();
    starts().await;
    fs::write(&program, b"\x7fELF").unwrap();
    starts().await;
}
