//! Gives each process that the pool starts for objects a [`Host`], a folder and the capture library.

use std::{
    collections::HashMap,
    fs, io,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use leasehold_model::{NamespaceId, VersionId, catalog::Tenant, version::Version};
use leasehold_runtime::{Gate, Mark, ObjectHost, Purpose, Runtimes, Seat};
use leasehold_storage::Storage;
use tempfile::TempDir;
use tokio::sync::Notify;

use crate::{host::Host, library};

pub struct Hosts {
    pub runtimes: Runtimes,
    pub dir: PathBuf,
    pub library: PathBuf,
    pub start_failed: Arc<Notify>,
    /// The variable that tells the library where workerd's functions are.
    functions: (String, String),
}

/// A process's folder, with one inside it for each namespace.
pub struct Folder {
    root: TempDir,
    pub namespaces_by_inode: HashMap<u64, NamespaceId>,
}

impl Hosts {
    /// Empties the folder, since no local file outlives the node that wrote it.
    pub fn prepare(dir: &Path, runtimes: Runtimes) -> io::Result<Self> {
        if dir.exists() {
            fs::remove_dir_all(dir)?;
        }
        fs::create_dir_all(dir)?;
        let dir = dir.canonicalize()?;
        let library = library::install(&dir)?;
        let functions = leasehold_capture::locate_functions(runtimes.workerd())?;
        Ok(Self { runtimes, dir, library, start_failed: Arc::default(), functions })
    }

    pub fn folder(&self, version: &Version) -> io::Result<Folder> {
        let mut folder =
            Folder { root: TempDir::with_prefix_in("", &self.dir)?, namespaces_by_inode: HashMap::new() };
        for class in version.classes.values() {
            let path = folder.of(class.namespace);
            fs::create_dir_all(&path)?;
            folder.namespaces_by_inode.insert(fs::metadata(path)?.ino(), class.namespace);
        }
        Ok(folder)
    }

    pub fn settings(&self, dir: &Path, ring: [OwnedFd; 2], gate: Arc<dyn Gate>) -> ObjectHost {
        ObjectHost {
            dir: dir.to_owned(),
            preload: self.library.clone(),
            fds: ring.into(),
            env: vec![self.functions.clone()],
            gate,
        }
    }

    /// Has the pool choose a process for an object, and makes its host if it is a new one.
    pub fn seat(
        &self,
        storage: &Storage,
        tenant: &Arc<Tenant>,
        version: &Arc<Version>,
        purpose: Option<Purpose>,
    ) -> io::Result<Seat<Host>> {
        loop {
            let new_host = |start| Host::start(self, start, storage.clone(), tenant.clone(), version.clone());
            let seat = self.runtimes.seat(tenant, version.id, purpose, new_host)?;
            // A node has one storage at a time, and an earlier one is deposed before the next starts.
            if !seat.host.storage.is_deposed() || storage.is_deposed() {
                return Ok(seat);
            }
            seat.host.runner.retire();
        }
    }

    /// The process that takes a version's objects while it keeps up. If there is none, it is started only in memory that is free.
    pub fn first(
        &self,
        storage: &Storage,
        tenant: &Arc<Tenant>,
        version: &Arc<Version>,
    ) -> io::Result<Arc<Host>> {
        match self.runtimes.first_host(version.id, None) {
            Some(first) => Ok(first),
            None if self.runtimes.is_past(Mark::NoWarming) => Err(io::ErrorKind::OutOfMemory.into()),
            None => Ok(self.seat(storage, tenant, version, None)?.host.clone()),
        }
    }

    pub fn has_place_for_heavy(&self, version: VersionId) -> bool {
        self.runtimes.has_room() || self.runtimes.first_host::<Host>(version, Some(Purpose::Heavy)).is_some()
    }

    pub fn all(&self) -> Vec<Arc<Host>> {
        self.runtimes.hosts()
    }
}

impl Folder {
    pub fn path(&self) -> &Path {
        self.root.path()
    }

    pub fn of(&self, namespace: NamespaceId) -> PathBuf {
        self.path().join(namespace.to_string())
    }
}
