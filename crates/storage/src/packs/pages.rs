//! Reads any pages of an object from its chain, at a cost that doesn't grow with the object.

use std::{ops::Range, sync::Arc};

use futures::future::try_join_all;

use super::{Body, Files, Link, seek::Seeker};
use crate::{
    Fault,
    format::{FilePatch, Patch, Suffix},
};

enum Source {
    Memory(Arc<Patch>),
    Stored(Box<Seeker>),
}

impl Source {
    /// Its files' cuts and lengths. It may hold pages too.
    fn outline(&self) -> &Patch {
        match self {
            Self::Memory(patch) => patch,
            Self::Stored(seeker) => &seeker.outline,
        }
    }

    async fn read(&self, wanted: Vec<(Suffix, Range<u32>)>) -> Result<Patch, Fault> {
        let mut found = Patch::default();
        for (suffix, pages) in &wanted {
            let Some(file) = self.outline().files.get(suffix) else { continue };
            let pages = file.pages.range(pages.clone()).map(|(index, diff)| (*index, diff.clone())).collect();
            found.files.insert(suffix.clone(), FilePatch { pages, ..*file });
        }
        if let Self::Stored(seeker) = self {
            seeker.read(&wanted, &mut found).await?;
        }
        Ok(found)
    }
}

/// It pins the packs that it reads, so a merge of them doesn't disturb it.
pub struct PageReader(Vec<Source>);

impl PageReader {
    /// Takes one round trip.
    pub async fn open(files: &Files, links: &[Link]) -> Result<Self, Fault> {
        let sources = links.iter().map(async |link| match &link.body {
            Body::Memory(patch) => Ok(Source::Memory(patch.clone())),
            Body::Stored(pack, bytes) => {
                Seeker::open(files, pack, bytes).await.map(Box::new).map(Source::Stored)
            }
        });
        try_join_all(sources).await.map(Self)
    }

    /// The object's files and their lengths, in order.
    pub fn lengths(&self) -> Vec<(Suffix, u64)> {
        let outline = Patch::composed(self.0.iter().map(|source| source.outline().outline()));
        outline.files.into_iter().filter_map(|(suffix, file)| Some((suffix, file.length?))).collect()
    }

    /// Gives these pages, of files that are each named once and in order, as a patch against nothing.
    pub async fn read(&self, wanted: &[(Suffix, Range<u32>)]) -> Result<Patch, Fault> {
        let (mut wanted, mut reads) = (wanted.to_vec(), Vec::new());
        for source in self.0.iter().rev() {
            reads.push(source.read(wanted.clone()));
            // What a patch cuts off is not read from earlier ones.
            for (suffix, pages) in &mut wanted {
                if let Some(keep) = source.outline().files.get(suffix).and_then(|file| file.keep) {
                    pages.end = pages.end.min(keep).max(pages.start);
                }
            }
        }
        Ok(Patch::composed(try_join_all(reads).await?.into_iter().rev()))
    }
}
