//! Rebuilds an object's files from its chain, a few pages at a time, and checks them against the
//! checksum of its last commit.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
};

use crate::{
    Fault,
    change::{ZERO_PAGE, page_hash},
    format::{Checksum, Patch, Suffix},
    image::{Image, offset},
    packs::{Files, Link, Merge},
};

const WRITE_BYTES: usize = 1 << 20;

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
    files: BTreeMap<Suffix, (PathBuf, File)>,
    /// Dropped last. A cancelled restore must be over before the next holder uses these names.
    _guard: Box<dyn Send>,
}

impl Disk {
    pub fn new(stem: PathBuf, guard: impl Send + 'static) -> Self {
        Self { stem, files: BTreeMap::new(), _guard: Box::new(guard) }
    }

    pub fn keep(mut self) -> Vec<PathBuf> {
        std::mem::take(&mut self.files).into_values().map(|(path, _)| path).collect()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.files.values().for_each(|(path, _)| drop(fs::remove_file(path)));
    }
}

impl Sink for Disk {
    fn create(&mut self, suffix: &Suffix, length: u64) -> io::Result<()> {
        if let Entry::Vacant(free) = self.files.entry(suffix.clone()) {
            let mut path = self.stem.clone();
            path.as_mut_os_string().push(suffix.as_str());
            let file = File::create(&path)?;
            let file = &free.insert((path, file)).1;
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
        self.files[suffix].1.write_all_at(bytes, offset)
    }
}

pub async fn restore<S: Sink>(files: &Files, links: &[Link], sink: S) -> Result<(Image, S), Fault> {
    let mut merge = Merge::new(files, links);
    let mut state = (Image::default(), sink);
    while let Some(patch) = merge.next().await? {
        let painted = files.env.offload(move || paint(&patch, &mut state.0, &mut state.1).map(|()| state));
        state = painted
            .await
            .map_err(|error| Fault::Unavailable(format!("can't write a local file: {error}")))?;
    }
    if state.0.checksum() != links.last().map_or(Checksum::NOTHING, |link| link.step.after.checksum) {
        return Err(Fault::Damaged("its files do not match their checksum".into()));
    }
    Ok(state)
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
