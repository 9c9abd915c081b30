//! Starts a program that dies with its node and sees nothing but what it was given.
//!
//! The program gets its own user, mount, process, network, IPC and host-name namespaces, a root
//! folder that holds only its [`View`], no capabilities, and a filter on system calls. All of this
//! needs no privilege and no other program.

mod child;
mod facts;
mod filter;
mod manner;
mod spawn;
mod view;

use std::{
    ffi::{CString, OsStr},
    fs, io,
    os::{
        fd::OwnedFd,
        unix::fs::{MetadataExt, PermissionsExt, lchown, symlink},
    },
    path::{Path, PathBuf},
};

pub use child::{Child, Status};
pub use manner::Manner;
use rustix::process::{getegid, geteuid};

use self::{child::Unwatched, spawn::Confinement, view::View};

/// The user and group inside the sandbox. Under a node that runs as root, outside it too.
const NOBODY: u32 = 65534;

/// The preloaded library's name in the sandbox, or else in the working folder. The loader would split its own path at a space.
const PRELOAD: &str = "preload.so";

pub struct Launch {
    pub program: PathBuf,
    pub arguments: Vec<String>,
    pub environment: Vec<(String, String)>,
    /// The working folder, which the program may write.
    pub folder: PathBuf,
    /// Unbound sockets, which are made to listen at these paths from the working folder. In a sandbox `..` is the
    /// root, which is in memory, so a socket there outlasts the loss of the disk.
    pub listeners: Vec<(&'static str, OwnedFd)>,
    /// Another folder that it may write. It keeps its path.
    pub data: Option<PathBuf>,
    pub preload: Option<PathBuf>,
    /// They become descriptors 0, 1, 2 and so on.
    pub descriptors: Vec<OwnedFd>,
}

pub struct Sandbox {
    /// An empty folder, on which each process mounts its own root.
    root: PathBuf,
    /// Kept open, since an upgrade replaces the file while the node runs.
    program: fs::File,
    libraries: Vec<PathBuf>,
    facts: PathBuf,
    filter: seccompiler::BpfProgram,
    /// Whether processes run as [`NOBODY`] outside their namespace, rather than as the node's user.
    gives_up_root: bool,
}

impl Sandbox {
    pub fn new(program: &Path, dir: &Path) -> io::Result<Self> {
        let root = dir.join("root");
        fs::create_dir(&root)?;
        // The root of a rootless container may have no other user to become, and is none outside.
        let gives_up_root = geteuid().is_root() && lchown(&root, Some(NOBODY), Some(NOBODY)).is_ok();
        let facts = facts::write(dir)?;
        Ok(Self {
            root,
            program: fs::File::open(program)?,
            facts,
            libraries: view::libraries(program)?,
            filter: filter::compile()?,
            gives_up_root,
        })
    }

    /// The program is run by its path while that leads to it, since older kernels would otherwise name the process by a number.
    fn spawn(&self, launch: &Launch) -> io::Result<Unwatched> {
        let identity = |file: fs::Metadata| (file.dev(), file.ino());
        let own = identity(self.program.metadata()?);
        let is_replaced = || !fs::metadata(&launch.program).is_ok_and(|found| identity(found) == own);
        if !is_replaced() {
            let spawned = self.confine(launch, None).and_then(|it| spawn::spawn(launch, Some(it)));
            if spawned.is_ok() || !is_replaced() {
                return spawned;
            }
        }
        spawn::spawn(launch, Some(self.confine(launch, Some(self.program.try_clone()?.into()))?))
    }

    fn confine(&self, launch: &Launch, program: Option<OwnedFd>) -> io::Result<Confinement> {
        let mut view = View::new(&self.root);
        for library in &self.libraries {
            view.show(library, library)?;
        }
        if let Some(preload) = &launch.preload {
            view.show(preload, &Path::new("/").join(PRELOAD))?;
        }
        for device in ["/dev/null", "/dev/urandom"].map(Path::new) {
            view.show(device, device)?;
        }
        view.show(&self.facts, Path::new(facts::PLACE))?;
        if program.is_none() {
            view.show(&launch.program, Path::new(Confinement::PROGRAM))?;
        }
        view.lend(&launch.folder, Path::new(Confinement::FOLDER))?;
        if let Some(data) = &launch.data {
            view.lend(data, data)?;
        }
        if self.gives_up_root {
            // Under a strict umask, only root could read it.
            launch
                .preload
                .iter()
                .try_for_each(|file| fs::set_permissions(file, fs::Permissions::from_mode(0o644)))?;
            [&launch.folder].into_iter().chain(&launch.data).try_for_each(|folder| give_away(folder))?;
        }

        let mut folders: Vec<_> = self.libraries.iter().filter_map(|file| file.parent()?.to_str()).collect();
        folders.dedup();

        // Root stays mapped while the view is built, since only it can reach some of the files.
        let map = |own: u32| match self.gives_up_root {
            true => format!("0 {own} 1\n{NOBODY} {NOBODY} 1"),
            false => format!("{NOBODY} {own} 1"),
        };
        Ok(Confinement {
            program,
            library_path: folders.join(":"),
            users: map(geteuid().as_raw()),
            groups: map(getegid().as_raw()),
            gives_up_root: self.gives_up_root,
            view,
            filter: self.filter.clone(),
        })
    }
}

impl Launch {
    pub async fn start(self, sandbox: Option<std::sync::Arc<Sandbox>>) -> io::Result<Child> {
        let start = move || match sandbox {
            Some(sandbox) => sandbox.spawn(&self),
            None => {
                self.preload.iter().try_for_each(|file| symlink(file, self.folder.join(PRELOAD)))?;
                spawn::spawn(&self, None)
            }
        };
        spawn::on_lasting_thread(start).await??.watch()
    }
}

/// The folder goes before its content, so a file that is made meanwhile can follow the folder.
fn give_away(path: &Path) -> io::Result<()> {
    let give = || {
        lchown(path, Some(NOBODY), Some(NOBODY))?;
        if path.symlink_metadata()?.is_dir() {
            fs::read_dir(path)?.try_for_each(|entry| give_away(&entry?.path()))?;
        }
        Ok(())
    };
    give()
        .or_else(|error: io::Error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn c_string(text: impl AsRef<OsStr>) -> io::Result<CString> {
    Ok(CString::new(text.as_ref().as_encoded_bytes())?)
}
