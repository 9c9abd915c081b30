//! `leasehold verify`: reads everything that a cluster needs, and checks it against its checksum.

use leasehold_backup::{Progress, Verified, verify};

use super::{
    meter::{checked, shown, walked},
    place::{BucketOrBackup, OptionalSecret},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    source: BucketOrBackup,
    #[command(flatten)]
    secret: OptionalSecret,
}

pub async fn run(Arguments { source, secret }: Arguments) -> anyhow::Result<()> {
    let (secret, progress) = (secret.parse()?, Progress::default());
    let work = verify(source.open().await?, secret.as_ref(), &progress);
    let Verified { problems, retired, strays } = shown(work, || walked(progress.tally())).await?;
    for id in strays {
        println!(
            "The namespace {id} has data, but belongs to no tenant. It is kept for `leasehold export` until you run `leasehold erase`."
        );
    }
    problems.iter().for_each(|problem| println!("{problem}"));
    anyhow::ensure!(
        problems.is_empty(),
        "problems found: {}, beside {}",
        problems.len(),
        checked(progress.tally())
    );
    for (url, is_needed) in retired {
        println!(
            "The log bucket {url} has no node, and {}.",
            if is_needed { "is still needed" } else { "can be removed" }
        );
    }
    println!("Sound: {}.", checked(progress.tally()));
    Ok(())
}
