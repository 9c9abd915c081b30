//! A follower's disk. Every kill is a loss of power, which tears the write that is under way.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use leasehold_storage::Disk;
use parking_lot::Mutex;

use crate::{Sim, dice::Dice};

/// What a seat's disk would hold if the power went now.
pub type Image = BTreeMap<u64, Vec<u8>>;

pub struct SimDisk {
    pub sim: Sim,
    pub dice: Dice,
    pub image: Arc<Mutex<Image>>,
    /// How many writes in a thousand fail, and how many are slow.
    pub mishaps: u64,
}

impl SimDisk {
    async fn sync(&self) -> io::Result<()> {
        let is_slow = self.dice.per_mille(self.mishaps);
        self.sim.sleep(self.dice.millis(if is_slow { 50..1500 } else { 1..8 })).await;
        if self.dice.per_mille(self.mishaps) { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn write(&self, file: u64, at: u64, bytes: &[u8]) {
        let mut image = self.image.lock();
        let content = image.entry(file).or_default();
        assert!(content.len() as u64 >= at, "a write leaves a hole");
        content.truncate(at as usize);
        content.extend(bytes);
    }
}

#[async_trait::async_trait]
impl Disk for SimDisk {
    async fn files(&self) -> io::Result<Vec<u64>> {
        self.sync().await.map(|()| self.image.lock().keys().copied().collect())
    }

    async fn read(&self, file: u64) -> io::Result<Bytes> {
        self.sync().await.map(|()| self.image.lock()[&file].clone().into())
    }

    async fn append(&self, file: u64, at: u64, bytes: Bytes) -> io::Result<()> {
        // Its blocks land in any order.
        let (mut torn, kept) = (bytes.to_vec(), self.dice.pick(&[0, 500, 900]));
        torn.chunks_mut(32).filter(|_| !self.dice.per_mille(kept)).for_each(|block| block.fill(0));
        self.write(file, at, &torn);
        self.sync().await.map(|()| self.write(file, at, &bytes))
    }

    async fn remove(&self, file: u64) -> io::Result<()> {
        self.sync().await.map(|()| drop(self.image.lock().remove(&file)))
    }
}
