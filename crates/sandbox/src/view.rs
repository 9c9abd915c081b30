//! The files that a sandboxed process can see.

use std::{
    ffi::CString,
    io,
    path::{Path, PathBuf},
    process::Command,
};

use rustix::{
    fs::{CWD, FileType, Mode, StatVfsMountFlags as Stat, mkdir, mknodat, statvfs},
    mount::{
        MountFlags, MountPropagationFlags, UnmountFlags, mount, mount_bind, mount_change, mount_remount,
        unmount,
    },
    process::{chdir, pivot_root, umask},
};

use crate::{
    c_string,
    spawn::{Failure, Step},
};

const PLAIN: MountFlags = MountFlags::NOSUID.union(MountFlags::NODEV);

/// A root folder, planned ahead so that building it allocates nothing.
pub(super) struct View {
    root: PathBuf,
    root_name: CString,
    /// Parents come before their children.
    folders: Vec<CString>,
    mounts: Vec<Mount>,
}

struct Mount {
    from: CString,
    to: CString,
    is_file: bool,
    flags: MountFlags,
}

impl View {
    pub fn new(root: &Path) -> Self {
        let root_name = c_string(root).expect("the folder exists, so its name holds no NUL");
        Self { root: root.to_owned(), root_name, folders: Vec::new(), mounts: Vec::new() }
    }

    /// Adds a file or folder, which can be read and run.
    pub fn show(&mut self, file: &Path, at: &Path) -> io::Result<()> {
        self.add(file, at, !file.is_dir(), MountFlags::RDONLY)
    }

    /// Adds a folder, which can be written, but from which nothing can be run.
    pub fn lend(&mut self, folder: &Path, at: &Path) -> io::Result<()> {
        self.add(folder, at, false, MountFlags::NOEXEC | MountFlags::NODEV)
    }

    fn add(&mut self, from: &Path, at: &Path, is_file: bool, mut flags: MountFlags) -> io::Result<()> {
        let at = at.strip_prefix("/").map_err(|_| io::Error::other(format!("{at:?} is not absolute")))?;
        let folders: Vec<_> = at.ancestors().skip(is_file.into()).collect();
        for folder in folders.into_iter().rev().skip(1) {
            let folder = c_string(self.root.join(folder))?;
            if !self.folders.contains(&folder) {
                self.folders.push(folder);
            }
        }
        // A user namespace may add restrictions to a mount, but is refused if it drops one.
        let present = statvfs(from)?.f_flag;
        for (restriction, flag) in [(Stat::NODEV, MountFlags::NODEV), (Stat::NOEXEC, MountFlags::NOEXEC)] {
            flags.set(flag, flags.contains(flag) || present.contains(restriction));
        }
        flags |= MountFlags::BIND | MountFlags::NOSUID;
        self.mounts.push(Mount { from: c_string(from)?, to: c_string(self.root.join(at))?, is_file, flags });
        Ok(())
    }

    /// Makes this the root of the caller, which must be alone in a new mount namespace. Until [`Self::seal`], it
    /// can add files that any user may write.
    pub fn enter(&self) -> Result<(), Failure> {
        mount_change(c"/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC).step("mount")?;
        mount(c"tmpfs", &*self.root_name, c"tmpfs", PLAIN, c"mode=755,size=64k").step("mount a tmpfs")?;
        umask(Mode::empty());
        for folder in &self.folders {
            mkdir(&**folder, Mode::from_raw_mode(0o755)).step("make a folder")?;
        }
        for Mount { from, to, is_file, flags } in &self.mounts {
            if *is_file {
                mknodat(CWD, &**to, FileType::RegularFile, Mode::RUSR, 0).step("make a mount point")?;
            }
            mount_bind(&**from, &**to).step("bind a file")?;
            mount_remount(&**to, *flags, c"").step("restrict a mount")?;
        }
        // The old root ends up on top of the new one, from where it can be taken away.
        chdir(&*self.root_name).step("enter the new root")?;
        pivot_root(c".", c".").step("pivot_root")?;
        unmount(c".", UnmountFlags::DETACH).step("drop the old root")
    }

    pub fn seal(&self) -> Result<(), Failure> {
        umask(Mode::from_raw_mode(0o022));
        mount_remount(c"/", MountFlags::BIND | MountFlags::RDONLY | PLAIN, c"").step("seal the new root")
    }
}

/// The loader and shared libraries that `program` needs, as the loader itself lists them.
pub(super) fn libraries(program: &Path) -> io::Result<Vec<PathBuf>> {
    let mut command = Command::new(program);
    // glibc opens libgcc_s only when it first unwinds a stack.
    command.env_clear().env("LD_TRACE_LOADED_OBJECTS", "1").env("LD_PRELOAD", "libgcc_s.so.1");
    let listing = String::from_utf8(command.output()?.stdout).map_err(io::Error::other)?;
    Ok(listing.split_whitespace().filter(|word| word.starts_with('/')).map(PathBuf::from).collect())
}
