//! From when an object's stamp tells the whole story: that it has not been written since.
//!
//! It doesn't for a time before the cluster's format allowed stamps, nor for one before an operator gave commits up. One
//! file has the later of those times. If that is missing it is made anew with the present time, so its loss only refuses more.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use leasehold_model::{Format, Kind};

use crate::{
    Fault,
    format::{Framed, Since},
    node::StorageNode,
};

const KEY: &str = "history/since";

impl StorageNode {
    pub(in crate::node) fn allow_history(self: &Arc<Self>, format: Format) {
        let (recorder, Some(history)) = (&self.recorder, self.options.history) else { return };
        if format < Format::V0_6 {
            recorder.was_too_early.store(true, Relaxed);
        } else if !recorder.stamps.swap(true, Relaxed) {
            recorder.is_on.store(!history.retention.is_zero(), Relaxed);
            let node = self.clone();
            // Nodes hear of a new format at different times, and the last of them counts.
            self.spawn(async move {
                match node.recorder.was_too_early.load(Relaxed) {
                    true => node.restart_history().await,
                    false => drop(node.patiently(|| node.history_since_ms()).await),
                }
            });
        }
    }

    pub(in crate::node) fn stamps(&self, kind: Kind) -> bool {
        self.recorder.stamps.load(Relaxed)
            && self.options.history.is_some_and(|history| (history.kinds)(kind))
    }

    /// Has earlier times refused, for every object of the cluster.
    pub(in crate::node) async fn restart_history(&self) {
        if self.recorder.stamps.load(Relaxed) {
            let since = Since(self.env.wall_ms()).to_frame();
            self.files.write(self.files.buckets.control(), KEY.into(), since).await;
        }
    }

    pub(super) async fn history_since_ms(&self) -> Result<u64, Fault> {
        let (control, now) = (self.files.buckets.control(), Since(self.env.wall_ms()));
        let mut stored = self.ask(|| control.get(KEY)).await?;
        if stored.is_err() {
            _ = self.ask(|| control.create(KEY, now.to_frame())).await?;
            stored = self.ask(|| control.get(KEY)).await?;
        }
        let stored = stored.map_err(|cause| Fault::Unavailable(format!("{KEY}: {cause}")))?;
        Since::from_frame(&stored).map(|Since(ms)| ms).map_err(|cause| Fault::undecodable(KEY, cause))
    }
}
