//! Rebuilds an object's files from its chain, a few pages at a time, and checks them against the
//! checksum of its last commit.
//!
//! A small object's patches are read from end to end. A large one is read in units, side by side, and its
//! largest file may be left to arrive while the object runs.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::{Mutex, Semaphore};

use crate::{
    Fault,
    change::{ZERO_PAGE, page_hash},
    format::{Checksum, Head, PAGE_BYTES, Patch, Suffix},
    image::{Image, offset},
    packs::{Files, Link, Merge, PageReader},
};

const WRITE_BYTES: usize = 1 << 20;
/// A shorter file is always restored before its object runs.
pub const ON_DEMAND_BYTES: u64 = 32 << 20;
/// A large object is read this many pages at a time.
pub const UNIT_PAGES: u32 = 1024;
/// How many units a node reads at once for objects that wait to be opened.
pub const OPENING_READS: usize = 16;

/// The file that holds an object's [note](crate::OpenObject::note).
pub const NOTE: &str = ".note";
/// The file that holds its [promise](crate::OpenObject::promise).
pub const PROMISE: &str = ".promise";

/// Whether a file is the platform's own. Those are restored to memory, so no export or revert has them.
pub fn is_aside(suffix: &str) -> bool {
    [NOTE, PROMISE].contains(&suffix)
}

/// Where restored files go. It is called away from other tasks, so it may block.
pub trait Sink: Send + 'static {
    /// Makes a file of zeros, unless it has been made already.
    fn create(&mut self, suffix: &Suffix, length: u64) -> io::Result<()>;
    fn write(&mut self, suffix: &Suffix, offset: u64, bytes: &[u8]) -> io::Result<()>;
}

/// Keeps nothing, for when the checksum is all that is wanted.
impl Sink for () {
    fn create(&mut self, _: &Suffix, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn write(&mut self, _: &Suffix, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

impl Sink for BTreeMap<String, Vec<u8>> {
    fn create(&mut self, suffix: &Suffix, length: u64) -> io::Result<()> {
        self.entry(suffix.to_string()).or_insert_with(|| vec![0; length as usize]);
        Ok(())
    }

    fn write(&mut self, suffix: &Suffix, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.get_mut(suffix.as_str());
        let target = file.and_then(|file| file.get_mut(offset as usize..)?.get_mut(..bytes.len()));
        target.ok_or(io::ErrorKind::InvalidData)?.copy_from_slice(bytes);
        Ok(())
    }
}

/// Files named `<stem><suffix>`. They are removed again unless the restore is seen to succeed.
pub struct Disk {
    stem: PathBuf,
    paths: BTreeMap<Suffix, PathBuf>,
    /// The last that was used. An object may have more facets than a node has descriptors.
    open: Option<(Suffix, File)>,
    in_memory: BTreeMap<String, Vec<u8>>,
    /// Dropped last. A cancelled restore must be over before the next holder uses these names.
    _guard: Box<dyn Send>,
}

impl Disk {
    pub fn new(stem: PathBuf, guard: impl Send + 'static) -> Self {
        Self { stem, paths: BTreeMap::new(), open: None, in_memory: BTreeMap::new(), _guard: Box::new(guard) }
    }

    /// Makes a file of zeros, to be written later.
    fn reserve(&mut self, suffix: &Suffix, length: u64) -> io::Result<File> {
        self.create(suffix, length)?;
        self.file(suffix)?.try_clone()
    }

    fn file(&mut self, suffix: &Suffix) -> io::Result<&File> {
        let open = match self.open.take().filter(|(open, _)| open == suffix) {
            Some(open) => open,
            None => (suffix.clone(), File::options().write(true).open(&self.paths[suffix])?),
        };
        Ok(&self.open.insert(open).1)
    }

    pub fn aside(&self, suffix: &str) -> Option<Arc<[u8]>> {
        self.in_memory.get(suffix).map(|content| content[..].into())
    }

    pub fn keep(mut self) -> Vec<PathBuf> {
        std::mem::take(&mut self.paths).into_values().collect()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.paths.values().for_each(|path| drop(fs::remove_file(path)));
    }
}

impl Sink for Disk {
    fn create(&mut self, suffix: &Suffix, length: u64) -> io::Result<()> {
        if is_aside(suffix.as_str()) {
            return self.in_memory.create(suffix, length);
        }
        if let Entry::Vacant(free) = self.paths.entry(suffix.clone()) {
            let mut path = self.stem.clone();
            path.as_mut_os_string().push(suffix.as_str());
            let file = File::create(&path)?;
            free.insert(path);
            let file = &self.open.insert((suffix.clone(), file)).1;
            // Under a node that runs as root, the folder belongs to the user that the object runs as.
            let folder = self.stem.parent().map(std::fs::metadata).transpose()?;
            if let Some(folder) = folder.filter(|folder| folder.uid() != 0) {
                std::os::unix::fs::fchown(file, Some(folder.uid()), None)?;
            }
            file.set_len(length)?;
        }
        Ok(())
    }

    fn write(&mut self, suffix: &Suffix, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if is_aside(suffix.as_str()) {
            return self.in_memory.write(suffix, offset, bytes);
        }
        self.file(suffix)?.write_all_at(bytes, offset)
    }
}

pub async fn restore<S: Sink>(files: &Files, links: &[Link], sink: S) -> Result<(Image, S), Fault> {
    let mut merge = Merge::new(files, links);
    let mut state = (Image::default(), sink);
    while let Some(patch) = merge.next().await? {
        let painted = files.env.offload(move || paint(&patch, &mut state.0, &mut state.1).map(|()| state));
        state = painted.await.map_err(unwritable)?;
    }
    if state.0.checksum() != links.last().map_or(Checksum::NOTHING, |link| link.step.after.checksum) {
        return Err(mismatch());
    }
    Ok(state)
}

pub fn mismatch() -> Fault {
    Fault::Damaged("its files do not match their checksum".into())
}

pub fn unwritable(error: io::Error) -> Fault {
    Fault::Unavailable(format!("can't write a local file: {error}"))
}

pub struct Restored {
    pub image: Image,
    pub disk: Disk,
    pub awaited: Option<AwaitedFile>,
}

/// A file of zeros whose pages are still in the bucket.
pub struct AwaitedFile {
    pub suffix: Suffix,
    pub length: u64,
    pub file: File,
    pub reader: PageReader,
}

/// Restores a large object, but for its largest file if that `may_wait` and is long enough. Only one
/// can wait, since the checksum gives away the sum of only one. Each unit in memory holds one of the `turns`.
pub async fn restore_large(
    files: &Files,
    links: &[Link],
    turns: &Semaphore,
    disk: Disk,
    may_wait: bool,
) -> Result<Restored, Fault> {
    let reader = PageReader::open(files, links).await?;
    let mut lengths = reader.lengths();
    let largest = (0..lengths.len()).max_by_key(|at| lengths[*at].1);
    let awaited =
        largest.filter(|at| may_wait && lengths[*at].1 >= ON_DEMAND_BYTES).map(|at| lengths.remove(at));

    let state = Arc::new(Mutex::new((Image::default(), disk)));
    let restore_unit = |unit: Unit| {
        let (reader, state) = (&reader, state.clone());
        async move {
            let _turn = turns.acquire().await;
            let (patch, mut state) = (reader.read(&unit).await?, state.lock_owned().await);
            let painted = files.env.offload(move || {
                let (image, disk) = &mut *state;
                paint(&patch, image, disk)
            });
            painted.await.map_err(unwritable)
        }
    };
    stream::iter(units(&lengths)).map(Ok).try_for_each_concurrent(OPENING_READS, restore_unit).await?;
    let (mut image, mut disk) = Arc::into_inner(state).expect("every unit is done").into_inner();
    let head = links.last().map_or(&Head::NOTHING, |link| &link.step.after);
    awaited.iter().for_each(|(suffix, length)| image.await_file(suffix, *length, head.checksum));
    if (image.checksum(), image.size()) != (head.checksum, head.size) {
        return Err(mismatch());
    }
    let reserve = move || {
        let reserve = |(suffix, length)| {
            disk.reserve(&suffix, length).map(|file| AwaitedFile { suffix, length, file, reader })
        };
        let awaited = awaited.map(reserve).transpose()?;
        Ok(Restored { image, disk, awaited })
    };
    files.env.offload(reserve).await.map_err(unwritable)
}

type Unit = Vec<(Suffix, Range<u32>)>;

/// Cuts files into units. Small ones share one, and an empty one is in one too.
fn units(lengths: &[(Suffix, u64)]) -> Vec<Unit> {
    let (mut units, mut room) = (Vec::<Unit>::new(), 0);
    for (suffix, length) in lengths {
        let count = length.div_ceil(PAGE_BYTES as u64) as u32;
        for first in (0..count.max(1)).step_by(UNIT_PAGES as usize) {
            let pages = first..count.min(first + UNIT_PAGES);
            let size = pages.end - pages.start;
            match units.last_mut().filter(|_| size <= room) {
                Some(unit) => unit.push((suffix.clone(), pages)),
                None => {
                    units.push(vec![(suffix.clone(), pages)]);
                    room = UNIT_PAGES;
                }
            }
            room -= size;
        }
    }
    units
}

fn paint(patch: &Patch, image: &mut Image, sink: &mut impl Sink) -> io::Result<()> {
    for (suffix, file) in &patch.files {
        let Some(length) = file.length else { continue };
        image.set_length(suffix, length);
        sink.create(suffix, length)?;
        let (mut start, mut run) = (0, Vec::new());
        for (&index, diff) in file.pages.iter().take_while(|(index, _)| offset(**index) < length) {
            let mut page = ZERO_PAGE;
            diff.paint(&mut page);
            image.set_page(suffix, index, page_hash(&page));
            if offset(index) != start + run.len() as u64 || run.len() >= WRITE_BYTES {
                sink.write(suffix, start, &run)?;
                run.clear();
                start = offset(index);
            }
            run.extend_from_slice(&page[..(length - offset(index)).min(page.len() as u64) as usize]);
        }
        sink.write(suffix, start, &run)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn descriptors_do_not_grow_with_an_objects_files() {
        let folder = tempfile::tempdir().unwrap();
        let mut disk = Disk::new(folder.path().join("object"), ());
        let suffixes =
            Vec::from_iter((1..=100).map(|facet| Suffix::new(&format!(".{facet}.sqlite")).unwrap()));
        for offset in 0..2 {
            for suffix in &suffixes {
                disk.create(suffix, 2).unwrap();
                disk.write(suffix, offset, &[offset as u8 + 1]).unwrap();
            }
        }
        let open =
            fs::read_dir("/proc/self/fd").unwrap().filter_map(|fd| fs::read_link(fd.ok()?.path()).ok());
        assert_eq!(open.filter(|file| file.starts_with(folder.path())).count(), 1);
        assert_eq!(Vec::from_iter(disk.keep().iter().map(|path| fs::read(path).unwrap())), [[1, 2]; 100]);
    }
}
