//! Alters the files of running nodes, as a bad disk would.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::seq::IndexedRandom;

use crate::{Process, files_under};

/// Each local database that still exists, with its bytes.
fn databases(folder: &Path) -> impl Iterator<Item = (PathBuf, File, Vec<u8>)> {
    let paths =
        files_under(folder).into_iter().filter(|path| path.extension().is_some_and(|it| it == "sqlite"));
    paths.filter_map(|path| {
        let (mut file, mut bytes) = (File::options().read(true).write(true).open(&path).ok()?, Vec::new());
        file.read_to_end(&mut bytes).ok()?;
        Some((path, file, bytes))
    })
}

/// Changes a byte in up to 50 of the recorder's tokens in each database.
pub fn alter_tokens(folder: &Path) {
    let is_token = |text: &[u8]| {
        text[8] == b'-' && text[9].is_ascii_digit() && text[..8].iter().all(u8::is_ascii_hexdigit)
    };
    for (_, file, bytes) in databases(folder) {
        let tokens = Vec::from_iter((0..).zip(bytes.windows(10)).filter(|(_, text)| is_token(text)));
        for (offset, _) in tokens.sample(&mut rand::rng(), 50) {
            file.write_all_at(b"X", *offset).expect("altering a database");
        }
    }
}

/// Reads the databases. The result puts those bytes back.
pub fn remember(folder: &Path) -> impl FnOnce() {
    let before: HashMap<_, _> = databases(folder).map(|(path, _, bytes)| (path, bytes)).collect();
    move || {
        for (path, file, now) in databases(folder) {
            let old = before.get(&path).map_or(&[][..], |old| &old[..old.len().min(now.len())]);
            file.write_all_at(old, 0).expect("altering a database");
        }
    }
}

pub fn remove_objects(folder: &Path) {
    databases(&folder.join("objects")).for_each(|(path, ..)| drop(fs::remove_file(path)));
}

/// Alters each large file that a process holds open with no name, and says how many there were.
pub fn alter_scratch_files(process: Process) -> usize {
    let alter = |descriptor: fs::DirEntry| {
        let target = fs::read_link(descriptor.path()).ok()?;
        let name = target.file_name()?.to_str()?.strip_suffix(" (deleted)")?;
        (name.starts_with('#') || name.starts_with("etilqs_")).then_some(())?;
        let file = File::options().write(true).open(descriptor.path()).ok()?;
        let size = Some(file.metadata().ok()?.len()).filter(|size| *size > 1_000_000)?;
        file.write_all_at(b"X", rand::random_range(0..size)).ok()
    };
    fs::read_dir(format!("/proc/{}/fd", process.pid))
        .into_iter()
        .flatten()
        .flatten()
        .filter_map(alter)
        .count()
}
