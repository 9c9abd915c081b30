//! Uploaded source maps, which a search applies to the stacks that it finds.
//!
//! They are no part of a version, so running it costs no more. `source-maps/<version>` in the control bucket has its
//! modules' positions and file names, and none of their source. It is put and deleted with the version.

mod map;

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use futures::{StreamExt, stream};
use leasehold_bucket::BucketError;
use leasehold_logbook::{Entry, Kind};
use leasehold_model::{Format, VersionId, record::Record, version::Code};
use serde::{Deserialize, Serialize};

use self::map::{Position, SourceMap};
use crate::{
    Api,
    envelope::{Field, Result},
};

pub const CONTENT_TYPE: &str = "application/source-map";
const VERSIONS_AT_ONCE: usize = 2;
/// Without its maps a stack still tells something, so a search doesn't wait long.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(5);

/// By module.
#[derive(Default, Serialize, Deserialize)]
pub struct SourceMaps(BTreeMap<String, SourceMap>);

impl Record for SourceMaps {
    const MAGIC: [u8; 4] = *b"LHsm";

    fn format(&self) -> Format {
        Format::V0_6
    }
}

pub fn key(version: VersionId) -> String {
    format!("source-maps/{version}")
}

/// The file for an upload's maps, if any can be used, and the names of those that can't.
pub fn read(code: &Code, parts: Vec<Field>) -> (Option<Bytes>, Vec<String>) {
    let modules = if let Code::Modules(modules) = code { &modules[..] } else { &[] };
    let (mut maps, mut unused) = (SourceMaps::default(), Vec::new());
    for Field { name, content, .. } in parts {
        let module = modules.iter().find(|module| name.strip_suffix(".map") == Some(&module.name));
        match module.and_then(|module| Some((module.name.clone(), SourceMap::parse(&content)?))) {
            Some((module, map)) => _ = maps.0.insert(module, map),
            None => unused.push(name),
        }
    }
    ((!maps.0.is_empty()).then(|| maps.encode()), unused)
}

/// A line of a stack.
struct Frame<'a> {
    before: &'a str,
    module: &'a str,
    position: Position,
    after: &'a str,
}

impl<'a> Frame<'a> {
    /// `at name (module:line:column)`, or the same without a name. `console` may print ` {` after the last.
    fn parse(line: &'a str) -> Option<Self> {
        let rest = line.trim_start().strip_prefix("at ")?;
        let rest = rest.rsplit_once(" (").map_or(rest.trim_start_matches("async "), |(_, place)| place);
        let place = rest.trim_end_matches([')', ' ', '{', ',']);
        let mut parts = place.rsplitn(3, ':');
        let mut number = || parts.next()?.parse::<u32>().ok()?.checked_sub(1);
        let (column, row) = (number()?, number()?);
        let module = parts.next()?.trim_start_matches("file:///bundle/");
        let (before, after) = (&line[..line.len() - rest.len()], &rest[place.len()..]);
        Some(Self { before, module, position: (row, column), after })
    }
}

impl SourceMaps {
    pub fn apply(&self, texts: &mut [String]) {
        let mut wanted = HashMap::<_, Vec<_>>::new();
        for frame in texts.iter().flat_map(|text| text.split('\n')).filter_map(Frame::parse) {
            wanted.entry(frame.module.to_owned()).or_default().push(frame.position);
        }
        let origins: HashMap<_, _> = (wanted.into_iter())
            .filter_map(|(module, positions)| self.0.get(&module).map(|map| (module, map.origins(positions))))
            .collect();
        let mapped = |line: &str| {
            let Frame { before, module, position, after } = Frame::parse(line)?;
            Some(format!("{before}{}{after}", origins.get(module)?.get(&position)?))
        };
        for text in texts {
            *text = Vec::from_iter(text.split('\n').map(|line| mapped(line).unwrap_or_else(|| line.into())))
                .join("\n");
        }
    }
}

impl Api {
    pub(crate) async fn source_maps_of(&self, version: VersionId) -> Result<Option<Bytes>> {
        let key = &key(version);
        self.store(|| async move {
            match self.unpaced_bucket.get(key).await {
                Err(BucketError::NotFound) => Ok(None),
                file => file.map(Some),
            }
        })
        .await
    }

    /// Leaves a stack as it is if its maps can't be had.
    pub(crate) async fn map_stacks(&self, entries: &mut [Entry]) {
        let mut by_version = HashMap::<_, Vec<_>>::new();
        for (index, entry) in entries.iter().enumerate() {
            let has_stack =
                matches!(entry.kind, Kind::Console | Kind::Exception) && entry.text.contains("    at ");
            if let Some(version) = entry.version.filter(|_| has_stack) {
                by_version
                    .entry(VersionId(version.into_bytes()))
                    .or_default()
                    .push((index, entry.text.clone()));
            }
        }
        let mapped = Vec::from_iter(
            by_version.into_iter().map(|(version, stacks)| self.map_of_version(version, stacks)),
        );
        let mapped =
            stream::iter(mapped).buffer_unordered(VERSIONS_AT_ONCE).take_until(self.env.sleep(PATIENCE));
        for (index, text) in mapped.boxed().collect::<Vec<_>>().await.into_iter().flatten().flatten() {
            entries[index].text = text;
        }
    }

    /// Each stack comes with its place among the entries.
    async fn map_of_version(
        &self,
        version: VersionId,
        stacks: Vec<(usize, String)>,
    ) -> Option<Vec<(usize, String)>> {
        let file = self.source_maps_of(version).await.ok()??;
        let apply = move || {
            let (places, mut texts): (Vec<usize>, Vec<String>) = stacks.into_iter().unzip();
            SourceMaps::decode(&file).ok()?.apply(&mut texts);
            Some(places.into_iter().zip(texts).collect())
        };
        self.env.offload(apply).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_in_a_module_with_a_map_are_rewritten_and_nothing_else_is() {
        // Made from `{"sources": ["a.ts"], "mappings": "AAAA;AAEI"}`, for the module `my app.js`.
        let maps = SourceMaps::decode(include_bytes!("../../golden/source-maps")).unwrap();
        let stack = |place: &str| {
            format!(
                "Error: my app.js:2:9\n    at f ({place})\n    at async {place}\n    at g (other.js:2:9)\n    \
                 at Array.map (<anonymous>)\n    at h (my app.js:0:0)\n    at new C ({place}) {{\n"
            )
        };
        let mut texts = [stack("my app.js:2:9"), stack("file:///bundle/my app.js:2:9")];
        maps.apply(&mut texts);
        assert_eq!(texts, [stack("a.ts:3:5"), stack("a.ts:3:5")]);
    }
}
