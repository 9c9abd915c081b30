//! Reads files out of packs. A download holds one chunk at a time, however large its file is and
//! however slowly it is read, and it ends as whole only if the file's checksum is right.

use axum::body::Body;
use bytes::Bytes;
use futures::{StreamExt, stream};
use leasehold_bucket::read_named;
use leasehold_model::TenantId;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{AssetError, Assets, Place, manifest::File, site::Site};

pub const CHUNK_BYTES: u64 = 1 << 20;

/// The key of an empty file that tells later uploads not to reuse a pack.
pub fn damage_mark(pack: &str) -> String {
    format!("{pack}.damaged")
}

fn whole(file: &File) -> Place {
    (file.pack.clone(), file.offset..file.offset.saturating_add(file.length))
}

fn chunks(file: &File) -> impl Iterator<Item = Place> + use<> {
    let (pack, all) = whole(file);
    let starts = all.clone().step_by(CHUNK_BYTES as usize);
    starts.map(move |start| (pack.clone(), start..all.end.min(start.saturating_add(CHUNK_BYTES))))
}

/// A large file on its way out.
struct Download<I> {
    assets: Assets,
    tenant: TenantId,
    file: File,
    chunks: I,
    hasher: Box<Xxh3Default>,
}

impl<I: Iterator<Item = Place>> Download<I> {
    async fn next(mut self) -> Result<Option<(Bytes, Self)>, AssetError> {
        let Some(place) = self.chunks.next() else { return Ok(None) };
        let (assets, tenant, file) = (&self.assets, self.tenant, &self.file);
        if !(assets.is_served)(tenant) {
            return Err(AssetError::Barred);
        }
        let read = || assets.clone().read_range(tenant, place.clone());
        let chunk = assets.contents.get_or_load(&place, read).await?;
        self.hasher.update(&chunk);
        if place.1.end == whole(file).1.end && self.hasher.digest() != file.checksum {
            // The pack may be put right.
            chunks(file).for_each(|place| assets.contents.remove(&place));
            return Err(assets.found_damaged(&file.pack).await);
        }
        Ok(Some((chunk, self)))
    }
}

impl Assets {
    pub(crate) async fn content(
        &self,
        tenant: TenantId,
        site: &Site,
        file: &File,
    ) -> Result<Body, AssetError> {
        if file.length <= CHUNK_BYTES {
            let stretch = || site.stretch_around(file).map(|range| (file.pack.clone(), range));
            let read = || self.clone().read_small(tenant, file.clone(), stretch());
            return self.contents.get_or_load(&whole(file), read).await.map(Body::from);
        }
        let download = Download {
            assets: self.clone(),
            tenant,
            file: file.clone(),
            chunks: chunks(file),
            hasher: Box::default(),
        };
        // Until the first chunk is there, a failure can still have a status.
        let (first, download) = download.next().await?.expect("a large file has chunks");
        Ok(Body::from_stream(stream::iter([Ok(first)]).chain(stream::try_unfold(download, Download::next))))
    }

    async fn read_small(
        self,
        tenant: TenantId,
        file: File,
        stretch: Option<Place>,
    ) -> Result<Bytes, AssetError> {
        let content = match &stretch {
            Some(stretch) => {
                let read = || self.clone().read_range(tenant, stretch.clone());
                let bytes = self.stretches.get_or_load(stretch, read).await?;
                let rest = bytes.get((file.offset - stretch.1.start) as usize..);
                Bytes::copy_from_slice(
                    rest.and_then(|rest| rest.get(..file.length as usize)).unwrap_or_default(),
                )
            }
            None => self.clone().read_range(tenant, whole(&file)).await?,
        };
        if xxh3_64(&content) != file.checksum {
            // The pack may be put right.
            stretch.inspect(|stretch| self.stretches.remove(stretch));
            return Err(self.found_damaged(&file.pack).await);
        }
        Ok(content)
    }

    pub(crate) async fn read_range(
        self,
        tenant: TenantId,
        (pack, range): Place,
    ) -> Result<Bytes, AssetError> {
        let read = || async {
            let _turn = self.reads.wait(tenant, 1).await;
            read_named(&self.env, range.end - range.start, || self.bucket.get_range(&pack, range.clone()))
                .await
        };
        // A slice of the store's buffer could keep much more alive than a cache counts.
        self.ask(&pack, read).await.map(|bytes| Bytes::copy_from_slice(&bytes))
    }

    async fn found_damaged(&self, pack: &str) -> AssetError {
        // If this fails, the next request for the file tries again.
        let _ = self.write(&damage_mark(pack), Bytes::new()).await;
        AssetError::Damaged { key: pack.into(), why: "wrong checksum".into() }
    }
}
