//! What the audit's faults are made of. Times are in milliseconds, and each step undoes what it did.

use std::net::IpAddr;
use std::ops::{Deref, Range};
use std::time::Duration;

use http::StatusCode;
use serde_json::{Value, json};
use tokio::join;
use tokio::time::timeout;

use super::rig::{Host, Rig, empty};
use crate::{Cut, Process, Reply, STORE, Signal, StoreRequest, Treatment, client};

/// The rig as one fault sees it. The nodes that it is to strike come first.
pub struct Scene<'a> {
    pub rig: &'a Rig,
    pub nodes: Vec<&'a Host>,
    pub coordinators: Vec<&'a Host>,
}

impl Deref for Scene<'_> {
    type Target = Rig;

    fn deref(&self) -> &Rig {
        self.rig
    }
}

pub async fn sleep(ms: u64) {
    tokio::time::sleep(Duration::from_millis(ms)).await;
}

pub async fn after<T>(ms: u64, step: impl Future<Output = T>) -> T {
    sleep(ms).await;
    step.await
}

pub fn about(ms: Range<u64>) -> u64 {
    rand::random_range(ms)
}

pub fn ips(hosts: &[&Host]) -> Vec<IpAddr> {
    hosts.iter().map(|host| host.ip).collect()
}

/// Their own processes, without their runtimes.
pub fn alone(hosts: &[&Host]) -> Vec<Process> {
    hosts.iter().map(|host| host.process()).collect()
}

pub fn runtimes(hosts: &[&Host]) -> Vec<Process> {
    hosts.iter().flat_map(|host| host.process().runtimes()).collect()
}

pub fn signal(processes: &[Process], signal: Signal) {
    processes.iter().for_each(|process| process.signal(signal));
}

pub async fn pause(processes: Vec<Process>, ms: u64) {
    signal(&processes, Signal::STOP);
    sleep(ms).await;
    signal(&processes, Signal::CONT);
}

pub async fn pause_family(host: &Host, ms: u64) {
    pause(host.process().family(), ms).await;
}

/// Pauses their own processes for each of `lengths` in turn, with `gap` after each.
pub async fn stutter(hosts: &[&Host], lengths: &[u64], gap: u64) {
    for ms in lengths {
        pause(alone(hosts), *ms).await;
        sleep(gap).await;
    }
}

/// Makes one call of the Worker, as the recorder would, and gives its answer or its `error`.
pub async fn call(node: &Host, mut call: Value) -> Value {
    const HOST: &str = "audit.two.localhost";
    call["host"] = HOST.into();
    let [store, action] = ["store", "action"].map(|field| call[field].as_str().expect("a name"));
    let request = client().post(format!("http://{}/{store}/{action}/", node.address)).header("host", HOST);
    match Reply::try_to(request.timeout(Duration::from_secs(40)).json(&call)).await {
        Ok(reply) if reply.status == StatusCode::OK => reply.json(),
        Ok(reply) => json!({"error": format!("HTTP {} {}", reply.status.as_u16(), reply.text())}),
        Err(error) => json!({"error": error.to_string()}),
    }
}

pub fn flaky(_: &StoreRequest) -> Treatment {
    const DELAY: Duration = Duration::from_millis(700);
    match rand::random_range(0..20) {
        0 => Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE),
        1 => Treatment::Reject(StatusCode::INTERNAL_SERVER_ERROR),
        2 => Treatment::LandAndReset,
        3 => Treatment::DelayRequest(DELAY),
        4 => Treatment::DelayAnswer(DELAY),
        _ => Treatment::Pass,
    }
}

/// One read in five is told that its file is absent, and every listing is empty.
pub fn forgetful(request: &StoreRequest) -> Treatment {
    let is_forgotten = request.is_listing || (request.method.is_safe() && rand::random_bool(0.2));
    if is_forgotten { Treatment::Forget } else { Treatment::Pass }
}

impl<'a> Scene<'a> {
    pub fn four(&self) -> [&'a Host; 4] {
        self.nodes[..].try_into().expect("four nodes")
    }

    /// Every process's address.
    pub fn peers(&self) -> Vec<IpAddr> {
        self.members.iter().map(|host| host.ip).collect()
    }

    pub fn peers_and_store(&self) -> Vec<IpAddr> {
        [self.peers(), vec![STORE]].concat()
    }

    pub async fn cut_for(&self, some: &[&Host], cut: Cut, others: &[IpAddr], ms: u64) {
        some.iter().for_each(|host| self.cut(host.ip, cut, others));
        sleep(ms).await;
        self.heal();
    }

    pub async fn treat_for(
        &self,
        rule: impl Fn(&StoreRequest) -> Treatment + Send + Sync + 'static,
        ms: u64,
    ) {
        self.treat(rule);
        sleep(ms).await;
        self.treat(|_| Treatment::Pass);
    }

    /// It loses power and its disk, and starts again after `ms`.
    pub async fn crash(&self, host: &Host, ms: u64) {
        self.destroy(host).await;
        after(ms, self.restart(host)).await;
    }

    /// Like [`Self::crash`], but it comes back on its old disk.
    pub async fn crash_keeping_disk(&self, host: &Host, ms: u64) {
        self.kill(host).await;
        after(ms, self.restart(host)).await;
    }

    pub async fn drain(&self, host: &Host) {
        host.process().terminate().await;
        self.restart(host).await;
    }

    pub async fn lose_disk(&self, node: &Host) {
        empty(&node.data_dir).await;
        let _ = timeout(Duration::from_secs(40), node.process().ended()).await;
        self.crash(node, 0).await;
    }

    /// Cuts the leader off as the first node's shards begin to move, and then leaves `waitUntil` work its time.
    pub async fn drain_and_cut_leader(&self, from: &[IpAddr]) {
        let (node, client) = (self.nodes[0], client());
        let cut_leader = async {
            let ask = || client.get(format!("http://{}/ready", node.admin)).send();
            while ask().await.is_ok_and(|answer| answer.status().is_success()) {
                sleep(10).await;
            }
            sleep(about(0..200)).await;
            self.cut_for(&[self.leader()], Cut::Both, from, 8000).await;
        };
        join!(self.drain(node), cut_leader);
        sleep(20_000).await;
    }

    /// Changes the catalog through `node`, `ms` into a fault, and watches every node from before it until after.
    pub async fn change(&self, node: &Host, ms: u64, fault: impl Future) {
        self.recorder.order("watch", json!(Vec::from_iter(self.nodes.iter().map(|node| node.admin)))).await;
        sleep(1500).await;
        join!(fault, after(ms, self.recorder.order("change", json!(node.admin))));
        after(2000, self.recorder.order("undo", Value::Null)).await;
    }

    /// Short pauses of three nodes make the leader patient, so that the first two outlast their leases in a
    /// silence of 6 s and are not expired.
    pub async fn change_in_silence(&self, silence: impl Future<Output = ()>) {
        let [a, b, c, d] = self.four();
        let fault = async {
            stutter(&[c], &[1700], 300).await;
            stutter(&[a, b], &[2000], 700).await;
            silence.await;
        };
        self.change(d, 4800, fault).await;
    }
}
