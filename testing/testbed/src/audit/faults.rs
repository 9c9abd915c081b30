//! The audit's faults, which overlap. Each leaves the cluster whole again.
//!
//! The rules read some words in their names: "heap", "disk is full" and "backup".

use std::time::Duration;

use futures::future::{join, join_all};
use rand::seq::IteratorRandom;
use serde_json::json;
use tokio::join;

use super::fault::{Fault, Harms};
use super::steps::*;
use super::{beside, tamper, unix_ms};
use crate::{Cut, Process, STORE, Signal, StoreRequest, Treatment};

/// Restarts each process in turn on the rig's binary, while nodes pause.
pub const UPGRADE: Fault = Fault::new("a rolling upgrade", |on| {
    Box::pin(async move {
        for (index, host) in on.nodes.iter().chain(&on.coordinators).enumerate() {
            on.drain(host).await;
            sleep(6000).await;
            // An old node's shards go to new ones, and a new one's to old ones.
            for node in [on.nodes[0], on.nodes[3]].into_iter().filter(|_| index == 1) {
                pause_family(node, 6000).await;
                sleep(8000).await;
            }
        }
    })
})
.harming(Harms::All)
.gentle();

pub fn anywhere() -> Vec<Fault> {
    [deaths(), cuts(), pauses(), bad_stores(), bad_files(), changes()].into_iter().flatten().collect()
}

fn delay_if(is_delayed: bool, ms: u64) -> Treatment {
    if is_delayed { Treatment::DelayRequest(Duration::from_millis(ms)) } else { Treatment::Pass }
}

/// Processes and disks are lost.
fn deaths() -> Vec<Fault> {
    vec![
Fault::new("a node loses power for 20 s", |on| Box::pin(async move { let a = on.nodes[0]; on.crash(a, 20_000).await; })),
Fault::new("a node is killed as it drains", |on| Box::pin(async move { let a = on.nodes[0]; a.process().signal(Signal::TERM); after(about(100..800), on.crash_keeping_disk(a, 1000)).await; })),
Fault::new("a node loses its disk and lives", |on| Box::pin(async move { let a = on.nodes[0]; on.lose_disk(a).await; })),
Fault::new("two nodes lose their disks as crons begin", |on| Box::pin(async move { let [a, b, ..] = on.four(); sleep(61_000 - unix_ms() % 60_000).await;join!(on.lose_disk(a), on.lose_disk(b)); })),
Fault::new("a backup is taken as a node dies, and restored beside the cluster", |on| Box::pin(async move { let a = on.nodes[0]; beside::drill(on, after(about(0..500), on.crash(a, 5000))).await; })),
Fault::new("a second cluster runs on a copy of the bucket", |on| Box::pin(async move {  beside::run_on_copy(on).await; })),
Fault::new("objects exhaust the heap that they share", |on| Box::pin(async move {  let exhaust = |index: u64| json!({"store": "cell", "action": "exhaust", "key": format!("greedy {index}")});
join_all((0..).zip(&on.nodes).map(|(index, node)| after(index * 1500, call(node, exhaust(index))))).await; })).harming(Harms::All),
Fault::new("MinIO is killed, and a node with it", |on| Box::pin(async move { let a = on.nodes[0]; on.fleet.minio.process().kill(); on.destroy(a).await; after(3000, on.fleet.minio.restart()).await; on.restart(a).await; })).harming(Harms::All).unbounded(),
Fault::new("everything is killed, and again as it recovers", |on| Box::pin(async move {  let crash = async |(index, host): (usize, _)| match index % 2 { 0 => on.crash(host, about(0..1500)).await, _ => on.crash_keeping_disk(host, about(0..1500)).await };
join_all(on.members.iter().enumerate().map(crash)).await; sleep(about(0..3000)).await;
join_all(on.members.iter().map(|host| on.crash(host, about(0..1500)))).await; })).harming(Harms::All).unbounded(),
]
}

/// The network is cut.
fn cuts() -> Vec<Fault> {
    vec![
        Fault::new("a node hears nothing for 20 s", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                on.cut_for(&[a], Cut::Receiving, &on.peers_and_store(), 20_000).await;
            })
        }),
        Fault::new("no other process hears a node for 20 s", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                on.cut_for(&[a], Cut::Sending, &on.peers(), 20_000).await;
            })
        }),
        Fault::new("one node can't reach another for 20 s", |on| {
            Box::pin(async move {
                let [a, b, ..] = on.four();
                on.cut_for(&[a], Cut::Sending, &[b.ip], 20_000).await;
            })
        }),
        Fault::new("a node is cut off from the store for 20 s", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                on.cut_for(&[a], Cut::Both, &[STORE], 20_000).await;
            })
        }),
        Fault::new("two nodes and the store on one side, the coordinators on the other", |on| {
            Box::pin(async move {
                let [a, b, c, d] = on.four();
                on.cut_for(&[a, b], Cut::Both, &[ips(&[c, d]), ips(&on.coordinators)].concat(), 9000).await;
            })
        }),
        Fault::new("a node is cut off while no coordinator lives", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                let crashes = join_all(on.coordinators.iter().map(|host| on.crash(host, 4000)));
                let cut = async { on.cut_for(&[a], Cut::Both, &on.peers_and_store(), 11_000).await };
                join!(crashes, after(1000, cut));
            })
        }),
        Fault::new("the leader loses the store as a node drains", |on| {
            Box::pin(async move {
                on.drain_and_cut_leader(&[STORE]).await;
            })
        })
        .gentle(),
        Fault::new("the leader loses the nodes as one drains", |on| {
            Box::pin(async move {
                on.drain_and_cut_leader(&ips(&on.nodes)).await;
            })
        })
        .gentle(),
    ]
}

/// Processes are paused.
fn pauses() -> Vec<Fault> {
    vec![
        Fault::new("a node without the store's answers is paused while its runtimes go on", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                let (some, paused) = ([a], pause(alone(&[a]), 7000));
                join!(on.cut_for(&some, Cut::Receiving, &[STORE], 3000), after(1000, paused));
            })
        }),
        Fault::new("a node wakes from a pause cut off from everything but clients", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                let (some, others) = ([a], on.peers_and_store());
                join!(pause_family(a, 6000), on.cut_for(&some, Cut::Both, &others, 11_000));
            })
        }),
        Fault::new("runtimes are paused while their node drains", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                join!(pause(runtimes(&[a]), 7000), after(300, on.drain(a)));
            })
        }),
        Fault::new("a node drains into one that is paused", |on| {
            Box::pin(async move {
                let [a, b, ..] = on.four();
                join!(on.drain(a), after(200, pause_family(b, 6000)));
            })
        }),
        Fault::new("the coordinators are paused in the middle of a failover", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                let stop = |(index, host): (u64, _)| {
                    after(about(3000..3500), pause(alone(&[host]), 2000 + 3000 * index))
                };
                join!(pause_family(a, 10_000), join_all((0..).zip(on.coordinators.clone()).map(stop)));
            })
        }),
        Fault::new("pauses of about one lease", |on| {
            Box::pin(async move {
                let [a, b, ..] = on.four();
                for node in [a, b, a] {
                    pause(alone(&[node]), about(2700..3700)).await;
                }
            })
        }),
        Fault::new("a node sleeps through the clean-up of its log, and wakes with only the store", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                let (some, others) = ([a], on.peers());
                join!(pause_family(a, 70_000), on.cut_for(&some, Cut::Both, &others, 75_000));
            })
        }),
        // The short pause makes the leader patient, so that the longer ones may be survived.
        Fault::new("a node dies while two others keep falling silent", |on| {
            Box::pin(async move {
                let [a, b, c, _] = on.four();
                let others = [b, c];
                stutter(&others, &[2000, 4000], 700).await;
                join!(on.crash(a, 20_000), stutter(&others, &[4000, 4000], 700));
            })
        })
        .harming(Harms::Three),
        Fault::new("two nodes keep pausing for 4 s, for 45 s", |on| {
            Box::pin(async move {
                stutter(&on.nodes[..2], &[&[2000][..], &[4000; 9]].concat(), 700).await;
            })
        }),
        // No silence lasts long enough to expire them.
        Fault::new("two nodes keep pausing for 2.4 s, for 35 s", |on| {
            Box::pin(async move {
                stutter(&on.nodes[..2], &[2400; 13], 300).await;
            })
        }),
    ]
}

/// The store errs, forgets or is slow.
fn bad_stores() -> Vec<Fault> {
    vec![
        Fault::new("a node and the leader die, on a forgetful store", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                let deaths = async { join!(on.crash(a, 4000), on.crash(on.leader(), 4000)) };
                join!(on.treat_for(forgetful, 8000), after(1000, deaths));
            })
        })
        .hindering_all(),
        Fault::new("a node dies and another drains, on a flaky store", |on| {
            Box::pin(async move {
                let [a, b, ..] = on.four();
                join!(on.treat_for(flaky, 10_000), after(1500, on.crash(a, 4000)), after(3000, on.drain(b)));
            })
        })
        .hindering_all(),
        Fault::new("puts land after their sender died", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                let sender = a.ip;
                let late =
                    move |request: &StoreRequest| delay_if(request.sender == sender, about(2000..6000));
                join!(on.treat_for(late, 1500), after(1400, on.crash(a, 500)));
            })
        }),
        Fault::new("runtimes crash again and again, on a slow store", |on| {
            Box::pin(async move {
                let kill = |ms| after(ms, async { signal(&runtimes(&on.nodes[..2]), Signal::KILL) });
                join!(
                    on.treat_for(|_| Treatment::Delay(Duration::from_millis(300)), 7000),
                    join_all([1000, 3000, 5000].map(kill))
                );
            })
        }),
        Fault::new("a control file is damaged, and the coordinators die with a node", |on| {
            Box::pin(async move {
                let a = on.nodes[0];
                join_all(on.coordinators.iter().map(|host| on.kill(host))).await;
                let (kind, newest) = [("terms", 1), ("snapshots", 2), ("logs", 2)][rand::random_range(0..3)];
                let keys = on.fleet.minio.list().await.into_iter().rev().map(|file| file.0);
                let keys =
                    keys.filter(|key| key.starts_with(&format!("cluster/control/{kind}/"))).take(newest);
                let key = keys.choose(&mut rand::rng()).expect("a control file");
                println!("          {key}");
                *on.damaged.lock() = Some(key);
                join!(join_all(on.coordinators.iter().map(|host| on.restart(host))), on.crash(a, 12_000));
            })
        }),
    ]
}

/// Nodes' local files change under them.
fn bad_files() -> Vec<Fault> {
    vec![
        Fault::new("bytes change in two nodes' local files", |on| {
            Box::pin(async move {
                on.nodes[..2].iter().for_each(|node| tamper::alter_tokens(&node.data_dir));
                sleep(10_000).await;
            })
        }),
        Fault::new("a disk forgets its last writes", |on| {
            Box::pin(async move {
                let put_back = tamper::remember(&on.nodes[0].data_dir);
                sleep(4000).await;
                put_back();
                sleep(10_000).await;
            })
        }),
        Fault::new("sleeping objects' files vanish", |on| {
            Box::pin(async move {
                on.nodes.iter().for_each(|node| tamper::remove_objects(&node.data_dir));
                sleep(10_000).await;
            })
        })
        .harming(Harms::All),
        Fault::new("bytes change in the scratch files of large sorts", |on| {
            Box::pin(async move {
                for (index, node) in on.nodes.iter().enumerate() {
                    let (processes, mut altered) = (runtimes(&on.nodes), 0);
                    let sort = json!({"store": "cell", "action": "sort", "key": format!("sorter {index}")});
                    let alter = async {
                        loop {
                            sleep(50).await;
                            altered +=
                                processes.iter().map(|it| tamper::alter_scratch_files(*it)).sum::<usize>();
                        }
                    };
                    let mut note =
                        tokio::select! { answer = call(node, sort) => answer, never = alter => never };
                    println!("          {altered} bytes altered: {note}");
                    (note["type"], note["altered"]) = ("sort".into(), altered.into());
                    on.notes.borrow_mut().push(note);
                    sleep(2000).await;
                }
            })
        })
        .harming(Harms::All),
    ]
}

/// The catalog changes in the middle of a fault.
fn changes() -> Vec<Fault> {
    vec![
        Fault::new("changes meet two paused nodes", |on| {
            Box::pin(async move {
                on.change_in_silence(pause(alone(&on.nodes[..2]), 6000)).await;
            })
        })
        .harming(Harms::Three),
        Fault::new("changes meet two nodes that lose the coordinators, and come back", |on| {
            Box::pin(async move {
                on.change_in_silence(on.cut_for(&on.nodes[..2], Cut::Both, &ips(&on.coordinators), 6000))
                    .await;
            })
        })
        .harming(Harms::Three),
        Fault::new("changes meet two nodes with only the store, which come back", |on| {
            Box::pin(async move {
                on.change_in_silence(on.cut_for(&on.nodes[..2], Cut::Both, &on.peers(), 6000)).await;
            })
        })
        .harming(Harms::Three),
        Fault::new("changes meet a node without the coordinators, whose store is slow", |on| {
            Box::pin(async move {
                let [a, b, ..] = on.four();
                let (some, others) = ([a], ips(&on.coordinators));
                let senders = others.clone();
                let slow = move |request: &StoreRequest| delay_if(senders.contains(&request.sender), 150);
                on.change(
                    b,
                    100,
                    join(on.cut_for(&some, Cut::Both, &others, 8000), on.treat_for(slow, 8000)),
                )
                .await;
            })
        }),
        Fault::new("changes meet a node with only the store, and the leader's death", |on| {
            Box::pin(async move {
                let [a, b, ..] = on.four();
                let death = after(2500, async { on.crash(on.leader(), 1000).await });
                on.change(b, 100, join(on.cut_for(&[a], Cut::Both, &on.peers(), 10_000), death)).await;
            })
        }),
        Fault::new("changes meet a drain and a death", |on| {
            Box::pin(async move {
                let [a, b, c, _] = on.four();
                on.change(c, 0, join(on.drain(a), after(about(0..600), on.crash(b, 5000)))).await;
            })
        }),
    ]
}

/// These need a disk for each node.
pub fn of_disks() -> Vec<Fault> {
    vec![
        Fault::new("a disk is full", |on| {
            Box::pin(async move {
                let (hosts, node) = (on.hosts.as_ref().expect("namespaces"), on.nodes[0].ip);
                let end = unix_ms() + 20_000;
                while unix_ms() < end {
                    hosts.fill(node);
                    sleep(100).await;
                }
                hosts.make_room(node);
            })
        }),
        Fault::new("a disk hangs", |on| {
            Box::pin(async move {
                let (hosts, node) = (on.hosts.as_ref().expect("namespaces"), on.nodes[0].ip);
                hosts.freeze(node, true);
                sleep(22_000).await;
                hosts.freeze(node, false);
            })
        }),
    ]
}

/// This needs more sockets than descriptors.
pub fn of_annexes() -> Vec<Fault> {
    vec![Fault::new("one node's annexes are killed, and another's paused", |on| {
        Box::pin(async move {
            let [killed, paused] = [0, 1].map(|index| annexes(on.nodes[index].process()));
            println!("          {} and {} annexes", killed.len(), paused.len());
            signal(&killed, Signal::KILL);
            pause(paused, 20_000).await;
        })
    })]
}

fn annexes(node: Process) -> Vec<Process> {
    let is_annex = |process: &Process| {
        let line = std::fs::read(format!("/proc/{}/cmdline", process.pid)).unwrap_or_default();
        line.split(|byte| *byte == 0).nth(1) == Some(b"annex")
    };
    node.family().into_iter().filter(is_annex).collect()
}
