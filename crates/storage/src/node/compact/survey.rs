//! Tells whether packs hold mostly bytes that have since been overwritten or deleted.
//!
//! It looks at the objects under a few evenly spaced bytes, so its cost doesn't grow with the packs, and one
//! large object among millions is not missed.

use crate::{
    Fault,
    format::{Layer, Place},
    node::policy,
    packs::{Chain, Files, Link, Trail},
};

const SAMPLES: u64 = 32;
/// What a patch takes beyond the bytes of its files.
const PATCH_OVERHEAD_BYTES: u64 = 256;

pub async fn is_wasteful(files: &Files, layers: &[Layer]) -> Result<bool, Fault> {
    let stored = layers.iter().flat_map(Layer::runs).map(|(_, run)| run.bytes.end - run.bytes.start).sum();
    if layers.len() < 2 || !policy::is_wasteful(0, stored) {
        return Ok(false);
    }
    let places = sample(files, layers, stored / SAMPLES).await?;
    let trails = Vec::from_iter(places.into_iter().map(|place| Trail::through(layers, place)));
    let chains = Trail::follow_all(files, &trails).await.into_iter();
    let wasted: f64 = chains.map(|chain| chain.map(|chain| wasted_share(&chain))).sum::<Result<_, _>>()?;
    Ok(policy::is_wasteful((stored as f64 * (1.0 - wasted / SAMPLES as f64)) as u64, stored))
}

/// The object under one byte in each `step`.
async fn sample(files: &Files, layers: &[Layer], step: u64) -> Result<Vec<Place>, Fault> {
    let (mut hits, mut ahead) = (Vec::new(), step / 2);
    for layer in layers {
        for (block, run) in layer.runs() {
            while run.bytes.start + ahead < run.bytes.end {
                hits.push((&*layer.pack, block, run.bytes.start + ahead));
                ahead += step;
            }
            ahead -= run.bytes.end - run.bytes.start;
        }
    }
    let mut places = Vec::new();
    for (pack, block, offset) in hits {
        let entries = match &block.entries {
            Some(entries) => entries.clone(),
            None => files.read_blocks_of(pack, &[block.number]).await.remove(0)?.into(),
        };
        places.extend(entries.iter().find(|entry| entry.bytes.contains(&offset)).map(|entry| entry.place));
    }
    Ok(places)
}

fn wasted_share(chain: &Chain) -> f64 {
    let bytes = |links: &[Link]| links.iter().map(Link::stored_bytes).sum::<u64>();
    let (finished, merged) = (bytes(chain.finished()), chain.head().size + PATCH_OVERHEAD_BYTES);
    let wasted = if chain.finished().len() > 1 { finished.saturating_sub(merged) } else { 0 };
    wasted as f64 / (finished + bytes(chain.unfinished())).max(1) as f64
}
