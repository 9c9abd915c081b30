//! Something breaks inside one function or one node, and nothing else notices.

use std::fs;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use leasehold_check::apps;
use leasehold_testbed::{
    App, Fleet, Launch, Pauses, Scratch, Script, Treatment, Trial, Verdict, client, eventually, files_under,
    is_within,
};

#[track_caller]
fn assert_the_sale_went_on(verdict: &Verdict, from: usize) {
    assert_eq!(verdict.sale.summary.during(from..).all().failed_attempts, 0);
    assert!(
        is_within(verdict.sale.summary.stalls[0].length, Duration::from_secs(1)),
        "{}",
        verdict.sale.summary.stalls[0]
    );
    assert_eq!(verdict.fleet.expiries(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn workerd_crashes_with_commits_not_yet_saved() {
    let trial = Trial::start(3).await;
    let from = trial.second();
    trial.fleet.store.treat(|_| Treatment::Delay(Duration::from_millis(60)));
    for _ in 0..4 {
        let hosts =
            trial.busiest().runtimes().into_iter().filter(|runtime| !trial.registers_in(*runtime).is_empty());
        trial.note("the registers' runtime is killed");
        hosts.for_each(|runtime| runtime.kill());
        trial.run_for(3.0).await;
    }
    let verdict = trial.finish().await;
    assert_the_sale_went_on(verdict.is_correct().answers_within(5), from);
}

#[tokio::test(flavor = "multi_thread")]
async fn deploys_race_with_alarms() {
    let trial = Trial::start(3).await;
    let from = trial.second();
    for round in 0..8 {
        trial.fleet.deploy(apps::probes("probes").again().var("ROUND", round)).await;
        trial.note("deployed");
        trial.run_for(0.2 * f64::from(round)).await;
    }
    let verdict = trial.finish().await;
    assert_the_sale_went_on(verdict.is_correct().answers_within(5), from);
}

/// Each node mounts a small disk of its own over this folder, in a namespace of its own.
pub fn on_small_disk(disk: &Scratch, options: &str) -> Launch {
    let mount = format!(r#"mount -t tmpfs -o {options} disk "$0" && exec "$@""#);
    let wrapper =
        ["unshare", "--mount", "--map-root-user", "sh", "-c", &mount, disk.path().to_str().unwrap()];
    // Root needs no user namespace, and a node that is root in one could not give up that privilege.
    let is_root = rustix::process::geteuid().is_root();
    let wrapper =
        wrapper.into_iter().filter(|word| !is_root || *word != "--map-root-user").map(String::from).collect();
    Launch { wrapper, data_dir: Some(disk.join("node")), ..Launch::default() }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_disk_has_no_room_for_a_process_forwards_even_a_busy_function() {
    let disk = Scratch::default();
    let fleet = Fleet::start_with(1, vec![on_small_disk(&disk, "nr_inodes=500"), Launch::default()]).await;
    let victim = &fleet.nodes[0];
    let ballast = |number| format!("/proc/{}/root{}/{number}", victim.pid, disk.path().display());
    let mut numbers = 0..;
    let is_emptied = async || {
        while fs::write(ballast(numbers.next()?), "").is_ok() {}
        let is_bad = fleet.metric(victim, "leasehold_node_bad_disk").await == 1.0;
        (is_bad && fleet.shards_of(victim).await == Some(0)).then_some(())
    };
    eventually("the node owns nothing", is_emptied).await;
    let app = fleet.deploy(Script::new("new", "export default { fetch: () => new Response() }")).await;
    for _ in 0..300 {
        app.get("/").await.ok();
    }
}

const HEAP: &str = "import { DurableObject } from 'cloudflare:workers';
    export class Heap extends DurableObject {
        add(key) { this.ctx.storage.kv.put(key, new Uint8Array(1e6)) }
        remove(key) { return this.ctx.storage.kv.delete(key) }
        count() { return Array.from(this.ctx.storage.kv.list(), () => 0).length }
        sort(megabytes) {
            const rows = `WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ${megabytes * 10})`;
            this.sorted = this.ctx.storage.sql.exec(`${rows} SELECT randomblob(1e5) FROM n ORDER BY 1`);
            this.sorted.next();
        }
        undo(megabytes) {
            try {
                this.ctx.storage.transactionSync(() => {
                    for (let key = 0; key < megabytes; key++) this.add(`${key}`);
                    throw new Error('undone');
                });
            } catch (error) { return error.message }
        }
        rest() { return Array.from(this.sorted, () => 0).length }
    }
    export default { async fetch({ url }, env) {
        const [, verb, key] = new URL(url).pathname.split('/');
        return Response.json((await env.HEAP.getByName('')[verb](key)) ?? null);
    } }";

async fn heap_on_200_megabytes(disk: &Scratch) -> (Fleet, App) {
    let fleet = Fleet::start_with(1, vec![on_small_disk(disk, "size=200m")]).await;
    with_heap(fleet).await
}

async fn heap_beside_another_tenant(disk: &Scratch) -> (Fleet, App) {
    let fleet = Fleet::start_with(1, vec![on_small_disk(disk, "size=200m")]).await;
    fleet.operator().tenant(&client(), "other", None).await.unwrap();
    with_heap(fleet).await
}

async fn with_heap(fleet: Fleet) -> (Fleet, App) {
    let app = fleet.deploy(Script::new("heap", HEAP).object("HEAP", "Heap")).await;
    app.get_when_served("/add/first").await;
    (fleet, app)
}

/// Says how many megabytes it could add, of 165.
async fn fill(app: &App) -> usize {
    let mut megabytes = 0;
    while megabytes < 165 && app.get(&format!("/add/{megabytes}")).await.status.is_success() {
        megabytes += 1;
    }
    megabytes
}

/// A node's other limits leave a quarter for the next tenant.
#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_leaves_a_share_of_a_local_disk_for_another() {
    let disk = Scratch::default();
    let (fleet, app) = heap_on_200_megabytes(&disk).await;
    fleet.operator().tenant(&client(), "other", None).await.unwrap();
    let megabytes = fill(&app).await;
    assert!(megabytes < 165, "it took over three quarters");
    assert!(megabytes > 130, "it was refused after {megabytes} MB");
    assert_eq!(app.get_when_served("/count").await.json(), megabytes + 1);
    assert_eq!(app.get_when_served("/remove/0").await.json(), true);
    assert_eq!(fleet.metric(&fleet.nodes[0], "leasehold_node_bad_disk").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_tenant_may_take_more_than_a_share_of_a_local_disk() {
    let disk = Scratch::default();
    let (_fleet, app) = heap_on_200_megabytes(&disk).await;
    assert_eq!(fill(&app).await, 165);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_sort_leaves_a_share_of_a_local_disk() {
    let disk = Scratch::default();
    let (_fleet, app) = heap_beside_another_tenant(&disk).await;
    assert!(app.get("/sort/165").await.status.is_server_error(), "it took over three quarters");
    // The sort keeps its files until its last row is read.
    app.get_when_served("/sort/100").await;
    assert_eq!(app.get("/rest").await.ok().json(), 999);
    app.get("/sort/100").await.ok();
    let megabytes = fill(&app).await;
    assert!((30..65).contains(&megabytes), "it added {megabytes} MB beside its sort");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sort_that_ends_while_the_disk_is_counted_gives_its_room_back() {
    let (disk, pauses) = (Scratch::default(), Pauses::default());
    let fleet = Fleet::start_with(1, vec![pauses.of(on_small_disk(&disk, "size=200m"))]).await;
    fleet.operator().tenant(&client(), "other", None).await.unwrap();
    let (_fleet, app) = with_heap(fleet).await;
    app.get("/sort/100").await.ok();
    // This count may have begun during the sort, and the next has not.
    let limited = pauses.hold("disk-limited");
    limited.reached().await;
    let counted = pauses.hold("disk-counted");
    drop(limited);
    counted.reached().await;
    app.get("/rest").await.ok();
    let limited = pauses.hold("disk-limited");
    drop(counted);
    limited.reached().await;
    app.get("/sort/100").await.ok();
    app.get("/rest").await.ok();
    assert!(app.get("/sort/165").await.status.is_server_error(), "it took over three quarters");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_open_transaction_leaves_a_share_of_a_local_disk() {
    let disk = Scratch::default();
    let (_fleet, app) = heap_beside_another_tenant(&disk).await;
    assert_eq!(app.get("/undo/100").await.ok().json(), "undone");
    assert!(!app.get("/undo/165").await.text().contains("undone"), "it took over three quarters");
    assert_eq!(app.get_when_served("/count").await.json(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_disk_fills_up() {
    let disk = Scratch::default();
    let launch = on_small_disk(&disk, "size=200m");
    let trial = Trial::on(Fleet::steady(1, vec![launch; 3]).await, 400.0).await;

    let victim = trial.busiest();
    let owned = trial.registers_in(victim.process);
    let ballast = format!("/proc/{}/root{}", victim.pid, disk.join("ballast").display());
    let mut file = fs::File::create(&ballast).unwrap();
    trial.note("the disk is full");
    let moved = trial.second() + 1 + 5;
    for _ in 0..90 {
        while file.write_all(&[1; 4096]).is_ok() {}
        trial.run_for(0.1).await;
    }
    // Open files don't tell: a stale alarm timer can open an empty one for an object that has left.
    let shards = async || trial.fleet.shards_of(victim).await;
    assert_eq!(shards().await, Some(0));
    drop(file);
    fs::remove_file(ballast).unwrap();
    trial.note("there is room again");
    let is_back = async || shards().await.filter(|shards| *shards > 64);
    eventually("the node owns objects again", is_back).await;
    trial.run_for(4.0).await;
    trial.finish().await.is_correct().answers_within(5).disturbed_only(&owned).is_flawless_from(moved);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_loses_its_disk_and_lives() {
    let trial = Trial::start(3).await;
    let victim = trial.busiest();
    trial.shun(victim.address).await;
    trial.note("the node's folder is deleted");
    let delete = async || fs::remove_dir_all(&victim.data_dir).ok();
    eventually("the folder is gone", delete).await;
    victim.ended().await;
    trial.run_for(3.0).await;
    trial.finish().await.is_correct().answers_within(5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_folder_for_objects_is_emptied_exits() {
    let fleet = Fleet::start(1, 1).await;
    let node = &fleet.nodes[0];
    files_under(&node.data_dir.join("objects")).into_iter().for_each(|file| drop(fs::remove_file(file)));
    node.ended().await;
    assert!(fs::read_to_string(&node.log).unwrap().contains("lost the use of"));
}

/// Shifts a process's wall clock by as many steps as the file `$CLOCK_SHIFT` has bytes, less one.
const CLOCK_SHIFT: &str = r#"
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat shift;
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && stat(getenv("CLOCK_SHIFT"), &shift) == 0) time->tv_sec += STEP * (shift.st_size - 1);
    return result;
}
"#;

/// A launch whose wall clock follows the file `hours` in the folder.
pub fn with_shifted_clock() -> (Scratch, Launch) {
    with_clock_shifted_in_steps(3600)
}

/// The same, with steps of other than an hour.
pub fn with_clock_shifted_in_steps(seconds: u32) -> (Scratch, Launch) {
    let folder = Scratch::with_files(&[("shift.c", CLOCK_SHIFT)]);
    let compiled = Command::new("cc")
        .args(["-shared", "-fPIC", &format!("-DSTEP={seconds}"), "-o", "shift.so", "shift.c"])
        .current_dir(&folder)
        .status();
    assert!(compiled.unwrap().success());
    let shifted = Launch::default()
        .env("LD_PRELOAD", folder.join("shift.so").display())
        .env("CLOCK_SHIFT", folder.join("hours").display());
    (folder, shifted)
}

#[tokio::test(flavor = "multi_thread")]
async fn wall_clocks_jump_an_hour_each_way() {
    let (folder, shifted) = with_shifted_clock();
    let trial =
        Trial::on(Fleet::steady(3, vec![shifted, Launch::default(), Launch::default()]).await, 400.0).await;
    let victim = &trial.fleet.nodes[0];
    let owned = trial.registers_in(victim.process);
    assert!(!owned.is_empty(), "the node with the bad clock has no registers");
    trial.shun(victim.address).await;
    // S3 refuses a request whose time is so far out, so the node loses its store as well.
    for (hours, bytes) in [("ahead", 2), ("right", 1), ("behind", 0), ("right", 1)] {
        trial.note(&format!("the clock is {hours}"));
        folder.write("hours", vec![0; bytes]);
        trial.run_for(6.0).await;
    }
    super::welcome_back(&trial, victim.address).await;
    trial.finish().await.is_correct().answers_within(5).kept_functions_serving();
}
