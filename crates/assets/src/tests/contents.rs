//! Large files, and files that the bucket has lost or damaged.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::StreamExt;

use super::*;
use crate::content::CHUNK_BYTES;

fn film() -> Bytes {
    (0..3 * CHUNK_BYTES + 5).map(|index| (index % 251) as u8).collect()
}

impl Deployed {
    /// Deploys one file, `/film`, over what is there, and says whether it had to be sent.
    async fn deploy_film(&mut self, content: &Bytes) -> bool {
        let declared = [("/film".into(), Declared { hash: hash("/film"), size: content.len() as u64 })];
        let base = Some(self.manifest().to_owned());
        let (upload, batches) = self.assets.begin(TENANT, "site", 0, base, declared.into()).await.unwrap();
        if !batches.is_empty() {
            self.assets
                .receive(&upload, vec![Part { content: content.clone(), ..part("/film") }])
                .await
                .unwrap();
        }
        let (manifest, _) = self.assets.finish(&upload, Config::default()).await.unwrap();
        self.version.assets = Some(version::Assets { manifest });
        !batches.is_empty()
    }

    async fn with_film(content: &Bytes) -> Self {
        let mut site = Self::new(&[], json!({})).await;
        site.deploy_film(content).await;
        site
    }

    async fn pack(&self) -> String {
        let keys = self.assets.needed_by(self.manifest()).await.unwrap();
        keys.iter().find(|key| key.ends_with(".pack")).unwrap().to_string()
    }

    async fn download(&self) -> Option<Bytes> {
        let response = self.send(Request::get("/film")).await.filter(|response| response.status() == 200)?;
        to_bytes(response.into_body(), usize::MAX).await.ok()
    }
}

#[tokio::test]
async fn a_download_holds_one_chunk_of_a_large_file() {
    let site = Deployed::with_film(&film()).await;
    let (head, body) = site.send(Request::get("/film")).await.unwrap().into_parts();
    let chunks: Vec<_> = body.into_data_stream().map(Result::unwrap).collect().await;
    assert!(chunks.iter().all(|chunk| chunk.len() as u64 <= CHUNK_BYTES));
    assert!(chunks.concat() == film());
    assert_eq!(head.headers["content-length"], film().len().to_string());
}

#[tokio::test]
async fn a_download_is_cut_when_its_tenant_is_barred() {
    static IS_SERVED: AtomicBool = AtomicBool::new(true);
    let mut site = Deployed::with_film(&film()).await;
    site.assets = site.assets.only_for(|_| IS_SERVED.load(Relaxed));
    let mut chunks = site.send(Request::get("/film")).await.unwrap().into_body().into_data_stream();
    assert!(chunks.next().await.unwrap().is_ok());
    IS_SERVED.store(false, Relaxed);
    assert!(chunks.next().await.unwrap().is_err());
}

#[tokio::test]
async fn damage_is_never_served_as_whole_and_the_next_deploy_mends_it() {
    for content in [film(), film().slice(..100)] {
        for damage in ["lost", "cut", "altered", "manifest"] {
            let mut site = Deployed::with_film(&content).await;
            let (bucket, pack) = (site.assets.bucket.clone(), site.pack().await);
            match damage {
                "lost" => bucket.delete(vec![pack]).await,
                "cut" => bucket.put(&pack, content.slice(..50)).await,
                "altered" => bucket.put(&pack, [b"!", &content[1..]].concat().into()).await,
                _ => bucket.put(site.manifest(), "junk".into()).await,
            }
            .unwrap();
            assert!(site.download().await.is_none(), "{damage}");
            assert!(site.deploy_film(&content).await, "{damage}");
            assert!(site.download().await == Some(content.clone()), "{damage}");
            assert!(!site.deploy_film(&content).await, "a sound file is sent once");
        }
    }
}

#[tokio::test]
async fn a_deploy_mends_damage_that_no_request_has_met() {
    for content in [film(), film().slice(..100)] {
        let mut site = Deployed::with_film(&content).await;
        let altered = [&content[..content.len() - 1], b"!"].concat();
        site.assets.bucket.put(&site.pack().await, altered.into()).await.unwrap();
        assert!(site.deploy_film(&content).await);
        assert!(site.download().await == Some(content));
    }
}

#[tokio::test]
async fn the_largest_headers_file_is_parsed_once() {
    let rule = |number| format!("/{number}\n{}", "  x-padding: thirty characters of padding\n".repeat(990));
    let mut site =
        Deployed::new(&["/a.txt"], json!({"_headers": String::from_iter((0..100).map(rule))})).await;
    site.assets = Assets::new(site.assets.bucket.clone(), 128 << 20);
    site.expect(&[("/a.txt", "200 /a.txt")]).await;
    site.assets.bucket.delete(vec![site.manifest().into()]).await.unwrap();
    site.expect(&[("/a.txt", "200 /a.txt")]).await;
}

#[test]
fn a_rule_that_is_too_long_is_not_kept_whole() {
    let headers =
        crate::rules::Headers::parse(&format!("/\n{}", "a:b\n".repeat(100_000)), &mut Default::default());
    assert_eq!(headers.longest_rule(), crate::rules::MAX_HEADER_LINES + 1);
}
