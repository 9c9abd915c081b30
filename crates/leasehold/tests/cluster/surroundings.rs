//! A process harms nothing else in its folder, and outlives whatever reads its log.

use std::{
    fs,
    io::ErrorKind,
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    process::Command,
};

use leasehold_testbed::{
    Child, Fleet, Launch, Minio, Reply, Scratch, Script, Signal, client, eventually, free_address, tools,
};

const COUNTER: &str = r#"
export class Counter {
  constructor(state) { this.storage = state.storage; }
  async fetch({ method }) {
    if (method == "POST") await this.storage.put("count", (await this.storage.get("count") ?? 0) + 1);
    return Response.json(await this.storage.get("count"));
  }
}
export default { fetch: (request, env) => env.COUNTERS.getByName(request.url).fetch(request) };
"#;

/// Starts a node, and returns why it refused to run.
async fn refusal(scratch: &Scratch, bucket: &str) -> String {
    let mut command = Command::new(tools::leasehold());
    command.args(["node", "--peer-listen=127.0.0.1:0", "--listen=127.0.0.1:0", "--admin-listen=127.0.0.1:0"]);
    command.arg(format!("--bucket=file://{}", scratch.join(bucket).display()));
    command.arg("--data").arg(scratch.join("disk")).env("LEASEHOLD_SECRET", "0".repeat(64));
    let mut node = Child::spawn(&mut command, &scratch.join("node.log"));
    assert!(!eventually("the node has ended", async || node.exit_status()).await.success());
    fs::read_to_string(scratch.join("node.log")).unwrap()
}

#[tokio::test]
async fn a_node_empties_no_folder_that_it_did_not_make() {
    for file in ["disk/objects/a", "disk/services/b/c", "disk/processes/d"] {
        let scratch = Scratch::with_files(&[(file, "kept"), ("disk/lock", "kept"), ("bucket/e", "")]);
        for _ in 0..2 {
            assert!(refusal(&scratch, "bucket").await.contains("files that no node made"));
        }
        assert_eq!([file, "disk/lock"].map(|it| fs::read_to_string(scratch.join(it)).unwrap()), ["kept"; 2]);
    }
    let scratch = Scratch::with_files(&[("disk/leasehold-node", ""), ("disk/objects/bucket/a", "kept")]);
    assert!(refusal(&scratch, "disk/objects/bucket").await.contains("holds a bucket"));
    assert!(scratch.join("disk/objects/bucket/a").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_needs_no_line_of_any_log() {
    let pipes = Scratch::default();
    // The process holds the reading end of a pipe that is full, and never reads it.
    let stalled = format!(
        r#"p={}/$$; mkfifo $p; exec 2<>$p; dd if=/dev/zero of=$p bs=4k oflag=nonblock 2>/dev/null; exec "$@""#,
        pipes.path().display()
    );
    for script in [r#"exec "$@" 2>/dev/full"#, &stalled] {
        let launch = Launch::inside(&["sh", "-c", script, "-"]);
        let mut fleet = Fleet::empty(Minio::start().await);
        fleet.add_coordinator(launch.clone()).await;
        for _ in 0..2 {
            fleet.add_node(launch.clone()).await;
        }
        fleet.ready().await;
        let app = fleet.deploy(Script::new("counter", COUNTER).object("COUNTERS", "Counter")).await.via(1);
        let paths = Vec::from_iter((0..16).map(|object| format!("/{object}")));
        for path in &paths {
            app.post(path, "").await.ok();
        }
        fleet.nodes[0].destroy();
        for path in &paths {
            assert_eq!(app.get_when_served(path).await.json(), 1);
        }
        // Nor does an exit with an error.
        eventually("the folder is gone", async || fs::remove_dir_all(&fleet.nodes[1].data_dir).ok()).await;
        fleet.nodes[1].ended().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hang_up_stops_a_process_unless_it_runs_under_nohup() {
    let fleet = Fleet::start_with(
        1,
        vec![Launch::inside(&["nohup"]), Launch::inside(&["env", "--default-signal=HUP"])],
    )
    .await;
    fleet.nodes.iter().for_each(|node| node.process.signal(Signal::HUP));
    fleet.nodes[1].ended().await;
    assert!(!fs::read_to_string(&fleet.nodes[0].log).unwrap().contains("draining; a second signal"));
}

#[tokio::test]
async fn a_node_that_waits_for_npm_says_so_and_refuses_clients_at_once() {
    let npm = "#!/bin/sh\nwhile kill -0 $PPID; do /bin/sleep 0.1; done";
    let scratch = Scratch::with_files(&[("npm", npm)]);
    fs::set_permissions(scratch.join("npm"), fs::Permissions::from_mode(0o755)).unwrap();
    fs::create_dir(scratch.join("bucket")).unwrap();
    let (clients, admin) = (free_address(), free_address());
    let mut command = Command::new(tools::leasehold());
    command.args(["node", "--peer-listen=127.0.0.1:0", &format!("--listen={clients}")]);
    command.args([
        format!("--admin-listen={admin}"),
        format!("--bucket=file://{}", scratch.join("bucket").display()),
    ]);
    command.arg("--data").arg(scratch.join("disk")).env("LEASEHOLD_SECRET", "0".repeat(64));
    command.env("PATH", scratch.path()).env("LEASEHOLD_CACHE", scratch.join("cache"));
    let _node = Child::spawn(&mut command, &scratch.join("node.log"));
    eventually("it names npm", async || {
        let reply = Reply::try_to(client().get(format!("http://{admin}/ready"))).await.ok()?;
        (reply.status == 503 && reply.text().contains("npm")).then_some(())
    })
    .await;
    assert_eq!(TcpStream::connect(clients).unwrap_err().kind(), ErrorKind::ConnectionRefused);
    assert_eq!(TcpListener::bind(clients).unwrap_err().kind(), ErrorKind::AddrInUse);
}
