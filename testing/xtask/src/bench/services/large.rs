//! What size costs Leasehold: a large namespace's failover, and a long backlog's memory. These run
//! only when named, and not on the peer.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use leasehold_testbed::Member;
use tokio::time::sleep;

use super::{ARRIVAL_TIME, Ids, Items, MIB, Session, ask};

/// Time for a node to fold its log and let its caches go.
const REST: Duration = Duration::from_secs(35);

impl Session {
    /// Fills one namespace's rows, loses the node that holds most, and reads everything back.
    pub(super) async fn large_kv(&mut self) -> Result<()> {
        let items = Items::new("30KB", 30_000, 1, 48);
        let ids = self.time("kv put 30KB", "kvPut", items, Ids::New).await?;
        let open_mib = |node: &&Member| {
            let files = fs::read_dir(format!("/proc/{}/fd", node.pid)).into_iter().flatten().flatten();
            files.filter_map(|file| fs::metadata(file.path()).ok()).map(|file| file.len()).sum::<u64>() >> 20
        };
        let nodes = &self.rig.fleet.nodes;
        let fullest = nodes.iter().max_by_key(open_mib).context("this needs --no-peer")?;
        self.figures.push(("namespace MiB".into(), (ids.len() * items.bytes / MIB) as f64));
        self.figures.push(("MiB on the fullest node".into(), open_mib(&fullest) as f64));
        fullest.destroy();
        let lost = Instant::now();
        self.apps.retain(|app| app.address() != fullest.address);
        // A list asks every partition.
        while ask(&self.apps[0], "kvList", 0, items).await != Ok(true) {
            ensure!(lost.elapsed() < ARRIVAL_TIME, "the namespace did not come back");
        }
        self.figures.push(("seconds from its loss to a list".into(), lost.elapsed().as_secs_f64()));
        self.check("kvGet", items, ids).await
    }

    /// With no consumer.
    pub(super) async fn large_queue(&mut self) -> Result<()> {
        let items = Items::new("400B", 400, 100, 20);
        for (name, batches) in [("1,000", 0..10), ("1,000,000", 10..10_000), ("3,000,000", 10_000..30_000)] {
            let mut most = 0.0_f64;
            let watch = async {
                loop {
                    most = most.max(self.largest_node_mib());
                    sleep(Duration::from_millis(100)).await;
                }
            };
            tokio::select! {
                sent = self.check("queueSend", items, batches.collect()) => sent?,
                () = watch => {}
            }
            sleep(REST).await;
            self.figures.push((format!("backlog of {name}: MiB at most while filling"), most));
            self.figures.push((format!("backlog of {name}: MiB at rest"), self.largest_node_mib()));
        }
        Ok(())
    }

    fn largest_node_mib(&self) -> f64 {
        self.rig.nodes.iter().map(|node| node.anonymous_bytes()).max().unwrap_or(0) as f64 / MIB as f64
    }
}
