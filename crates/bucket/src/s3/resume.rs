//! Takes up a download where it broke. MinIO cuts an answer whose socket stays full for seconds, so on a narrow link
//! one that began again would never end.

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{GetOptions, GetResult, ObjectStore, Result, path::Path};

pub(super) async fn whole(files: &impl ObjectStore, path: &Path, mut answer: GetResult) -> Result<Bytes> {
    let (tag, mut rest, mut pieces) = (answer.meta.e_tag.clone(), answer.range.clone(), Vec::new());
    loop {
        let keep = |piece: Bytes| {
            rest.start += piece.len() as u64;
            pieces.push(piece);
            std::future::ready(Ok(()))
        };
        let Err(broken) = answer.into_stream().try_for_each(keep).await else {
            return Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() });
        };
        if rest.is_empty() {
            return Err(broken);
        }
        answer = files
            .get_opts(path, GetOptions { range: Some(rest.clone().into()), ..GetOptions::default() })
            .await?;
        if answer.meta.e_tag != tag || answer.range != rest {
            return Err(broken);
        }
    }
}
