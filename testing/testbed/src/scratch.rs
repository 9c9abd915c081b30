//! A folder that goes when its test ends, and shows the logs in it if the test failed.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

const SHOWN_LINES: usize = 150;

/// Set `LEASEHOLD_KEEP=1` to keep the folder of a failed test.
pub struct Scratch(TempDir);

impl Default for Scratch {
    fn default() -> Self {
        Self::under(&std::env::temp_dir())
    }
}

impl Scratch {
    pub fn under(parent: &Path) -> Self {
        // A short name, since unix sockets' paths have room for about 100 bytes.
        Self(TempDir::with_prefix_in("lh", parent).expect("creating a temporary folder"))
    }

    /// A folder holding these files, such as a Wrangler project.
    pub fn with_files(files: &[(&str, &str)]) -> Self {
        let scratch = Self::default();
        for (name, text) in files {
            scratch.write(name, text);
        }
        scratch
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.path().join(name)
    }

    pub fn write(&self, name: &str, contents: impl AsRef<[u8]>) {
        let path = self.join(name);
        fs::create_dir_all(path.parent().expect("a file in a folder")).expect("creating a folder");
        fs::write(path, contents).expect("writing a file");
    }

    /// The text of every `.log` file in the folder and those just below it, by path.
    pub fn logs(&self) -> Vec<(PathBuf, String)> {
        let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|e| e.path());
        let mut paths: Vec<_> = entries(self.path()).collect();
        for _ in 0..2 {
            paths = paths.into_iter().flat_map(|path| entries(&path).chain([path])).collect();
        }
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "log"));
        paths.sort();
        paths.dedup();
        let read = |path: &Path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
        paths.into_iter().map(|path| (path.clone(), read(&path))).collect()
    }
}

impl AsRef<Path> for Scratch {
    fn as_ref(&self) -> &Path {
        self.path()
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for (path, text) in self.logs().into_iter().filter(|(_, text)| !text.is_empty()) {
            let lines: Vec<_> = text.lines().collect();
            eprintln!(
                "==> {} <==\n{}",
                path.display(),
                lines[lines.len().saturating_sub(SHOWN_LINES)..].join("\n")
            );
        }
        self.0.disable_cleanup(std::env::var_os("LEASEHOLD_KEEP").is_some());
    }
}

/// Every file in a folder and its subfolders, which may be changing.
pub fn files_under(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    entries.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}
