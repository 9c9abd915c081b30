//! The way from `clone` to `execve`.
//!
//! The child shares the node's memory until it execs, as under `posix_spawn`. A `fork` would copy
//! the page tables of a node that may hold gigabytes, and stall all its threads, on each cold
//! start. The price is that the child may only make system calls: everything is prepared before.
#![allow(unsafe_code)]

use std::{
    convert::Infallible,
    ffi::{CString, c_char, c_int, c_void},
    fs,
    io::{self, Read, Write},
    mem::MaybeUninit,
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd, RawFd},
        unix::net::UnixStream,
    },
    path::Path,
    ptr,
    sync::{Arc, mpsc},
    thread,
};

use parking_lot::Mutex;
use rustix::{
    io::{Errno, fcntl_dupfd_cloexec},
    net::{SocketAddrUnix, bind, listen},
    process::{Gid, Pid, Resource, Rlimit, Signal, Uid, chdir, set_parent_process_death_signal, setrlimit},
    thread::{set_no_new_privs, set_thread_groups, set_thread_res_gid, set_thread_res_uid},
};

use crate::{Launch, NOBODY, PRELOAD, c_string, child::Unwatched, view::View};

const THREADS: usize = 8;
const STACK_BYTES: usize = 128 << 10;
const NAMESPACES: c_int = libc::CLONE_NEWUSER
    | libc::CLONE_NEWNS
    | libc::CLONE_NEWPID
    | libc::CLONE_NEWNET
    | libc::CLONE_NEWIPC
    | libc::CLONE_NEWUTS;

pub(super) struct Confinement {
    /// The program, if it is not in the view.
    pub program: Option<OwnedFd>,
    pub library_path: String,
    pub users: String,
    pub groups: String,
    pub gives_up_root: bool,
    pub view: View,
    pub filter: seccompiler::BpfProgram,
}

impl Confinement {
    pub const PROGRAM: &str = "/workerd";
    pub const FOLDER: &str = "/sockets";
}

/// What the child could not do, and why.
pub(super) struct Failure(&'static str, Errno);

pub(super) trait Step<T> {
    fn step(self, what: &'static str) -> Result<T, Failure>;
}

impl<T> Step<T> for rustix::io::Result<T> {
    fn step(self, what: &'static str) -> Result<T, Failure> {
        self.map_err(|errno| Failure(what, errno))
    }
}

/// The kernel kills a child when the *thread* that started it ends, so children are started by
/// threads that last as long as the node.
pub(super) async fn on_lasting_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<T> {
    static JOBS: Mutex<Option<mpsc::Sender<Job>>> = Mutex::new(None);
    let (done, result) = tokio::sync::oneshot::channel();
    {
        let mut jobs = JOBS.lock();
        let jobs = match &mut *jobs {
            Some(jobs) => jobs,
            none => none.insert(start_threads().map_err(|error| described("start a thread", error))?),
        };
        jobs.send(Box::new(move || drop(done.send(work())))).expect("the launchers never end");
    }
    Ok(result.await.expect("the launchers finish every job"))
}

type Job = Box<dyn FnOnce() + Send>;

/// If one fails, those before it end as the sender is dropped.
fn start_threads() -> io::Result<mpsc::Sender<Job>> {
    let (sender, jobs) = mpsc::channel::<Job>();
    let jobs = Arc::new(Mutex::new(jobs));
    for _ in 0..THREADS {
        let jobs = jobs.clone();
        let serve = move || {
            // A child inherits this, so none of the node's handlers runs on its small stack.
            set_signal_mask(libc::sigfillset);
            std::iter::from_fn(|| jobs.lock().recv().ok()).for_each(|job| job());
        };
        thread::Builder::new().name("launcher".into()).spawn(serve)?;
    }
    Ok(sender)
}

/// All that the child reads.
struct Plan {
    program: CString,
    /// If there is one, it is run in place of `program`.
    program_file: Option<OwnedFd>,
    arguments: Vec<*const c_char>,
    environment: Vec<*const c_char>,
    folder: CString,
    listeners: Vec<(SocketAddrUnix, OwnedFd)>,
    /// All above the numbers that they are to get, as is `line`.
    descriptors: Vec<OwnedFd>,
    confinement: Option<Confinement>,
    /// The child waits on it for its user to be mapped, reports a failure on it, and closes it by
    /// exec or exit.
    line: RawFd,
    parent_line: RawFd,
}

pub(super) fn spawn(launch: &Launch, confinement: Option<Confinement>) -> io::Result<Unwatched> {
    let (program, folder, preload) = match confinement {
        Some(_) => (Path::new(Confinement::PROGRAM), Path::new(Confinement::FOLDER), format!("/{PRELOAD}")),
        None => (&*launch.program, &*launch.folder, format!("./{PRELOAD}")),
    };
    let arguments = launch.arguments.iter().map(c_string);
    let arguments: Vec<_> = [c_string(program)].into_iter().chain(arguments).collect::<Result<_, _>>()?;
    let preload = launch.preload.as_ref().map(|_| ("LD_PRELOAD".into(), preload));
    let library_path = confinement.as_ref().map(|it| ("LD_LIBRARY_PATH".into(), it.library_path.clone()));
    let environment = launch.environment.iter().cloned().chain(library_path).chain(preload);
    let environment: Vec<_> =
        environment.map(|(name, value)| c_string(format!("{name}={value}"))).collect::<Result<_, _>>()?;
    let pointers = |texts: &[CString]| texts.iter().map(|text| text.as_ptr()).chain([ptr::null()]).collect();
    let move_up = |descriptor: &OwnedFd| fcntl_dupfd_cloexec(descriptor, launch.descriptors.len() as RawFd);
    let (mut parent_line, line) = UnixStream::pair()?;
    let line = move_up(&line.into())?;
    let plan = Plan {
        program: c_string(program)?,
        program_file: confinement.as_ref().and_then(|it| it.program.as_ref()).map(move_up).transpose()?,
        arguments: pointers(&arguments),
        environment: pointers(&environment),
        folder: c_string(folder)?,
        listeners: (launch.listeners.iter())
            .map(|(path, socket)| Ok((SocketAddrUnix::new(*path)?, socket.try_clone()?)))
            .collect::<io::Result<_>>()?,
        descriptors: launch.descriptors.iter().map(move_up).collect::<Result<_, _>>()?,
        confinement,
        line: line.as_raw_fd(),
        parent_line: parent_line.as_raw_fd(),
    };

    let mut stack = Box::<[u128]>::new_uninit_slice(STACK_BYTES / 16);
    let namespaces = if plan.confinement.is_some() { NAMESPACES } else { 0 };
    let flags = libc::CLONE_VM | libc::CLONE_PIDFD | libc::SIGCHLD | namespaces;
    let mut handle: c_int = -1;
    // SAFETY: the child only reads `plan` and writes `stack`. Both outlive its use of them, since
    // below we either see `line` closed, or drop `child`, which waits for the process to end.
    let pid = unsafe {
        let top = stack.as_mut_ptr_range().end.cast();
        libc::clone(run, top, flags, ptr::from_ref(&plan).cast_mut().cast(), &raw mut handle)
    };
    let pid = (pid > 0).then(|| Pid::from_raw(pid)).flatten();
    let pid = pid.ok_or_else(|| described("create namespaces and a process", io::Error::last_os_error()))?;
    // SAFETY: `clone` succeeded, so it stored a new descriptor there.
    let child = Unwatched::new(pid, unsafe { OwnedFd::from_raw_fd(handle) });
    drop(line);

    if let Some(confinement) = &plan.confinement {
        map_user(pid, confinement).map_err(|error| described("map a user into a namespace", error))?;
    }
    parent_line.write_all(&[0])?;
    let mut report = Vec::new();
    parent_line.read_to_end(&mut report)?;
    match report.split_first_chunk() {
        Some((errno, what)) => Err(described(
            &String::from_utf8_lossy(what),
            io::Error::from_raw_os_error(i32::from_ne_bytes(*errno)),
        )),
        None => Ok(child),
    }
}

fn described(what: &str, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("could not {what}: {error}"))
}

fn map_user(pid: Pid, confinement: &Confinement) -> io::Result<()> {
    let write = |file, text| fs::write(format!("/proc/{}/{file}", pid.as_raw_pid()), text);
    if !confinement.gives_up_root {
        write("setgroups", "deny")?;
    }
    write("uid_map", &confinement.users)?;
    write("gid_map", &confinement.groups)
}

extern "C" fn run(plan: *mut c_void) -> c_int {
    // SAFETY: `spawn` passed a `Plan`, and keeps it alive and unchanged.
    let plan = unsafe { &*plan.cast::<Plan>() };
    let Err(Failure(what, errno)) = plan.become_program();
    let errno = errno.raw_os_error().to_ne_bytes();
    let _ = rustix::io::writev(plan.line(), &[io::IoSlice::new(&errno), io::IoSlice::new(what.as_bytes())]);
    127
}

impl Plan {
    fn line(&self) -> std::os::fd::BorrowedFd<'_> {
        // SAFETY: the child has its own copy of the descriptor, which only exec closes.
        unsafe { std::os::fd::BorrowedFd::borrow_raw(self.line) }
    }

    /// Runs in the child. It shares `errno` with its parent thread, which by then only waits.
    fn become_program(&self) -> Result<Infallible, Failure> {
        // SAFETY: this is the child's own copy. With it closed, a dead node shows on `line`.
        unsafe { rustix::io::close(self.parent_line) };
        if rustix::io::read(self.line(), &mut [0]).step("hear from the node")? == 0 {
            return Err(Failure("hear from the node", Errno::PIPE));
        }

        self.confinement.iter().try_for_each(|confinement| confinement.view.enter())?;
        chdir(&*self.folder).step("enter the working folder")?;
        for (address, socket) in &self.listeners {
            bind(socket, address).and_then(|()| listen(socket, -1)).step("listen on a socket")?;
        }
        if let Some(confinement) = &self.confinement {
            confinement.view.seal()?;
            rustix::system::sethostname(b"leasehold").step("set the host name")?;
            if confinement.gives_up_root {
                let (user, group) = (Uid::from_raw(NOBODY), Gid::from_raw(NOBODY));
                set_thread_groups(&[]).step("leave root's groups")?;
                set_thread_res_gid(group, group, group).step("change group")?;
                set_thread_res_uid(user, user, user).step("change user")?;
            }
        }
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).step("forbid core dumps")?;

        // A change of user clears this, so it comes after. An empty write shows that it came in time.
        set_parent_process_death_signal(Some(Signal::KILL)).step("tie the process to the node")?;
        rustix::io::write(self.line(), &[]).step("hear from the node")?;

        for (number, descriptor) in self.descriptors.iter().enumerate() {
            // SAFETY: the child's descriptor table is its own, and nothing of ours has these numbers.
            checked(unsafe { libc::dup2(descriptor.as_raw_fd(), number as c_int) }.into()).step("dup2")?;
        }
        let (first, flag) = (self.descriptors.len(), libc::CLOSE_RANGE_CLOEXEC);
        // SAFETY: it only marks descriptors, such as any that the node itself inherited.
        checked(unsafe { libc::syscall(libc::SYS_close_range, first, u32::MAX, flag) })
            .step("close_range")?;
        set_signal_mask(libc::sigemptyset);

        if let Some(Confinement { filter, .. }) = &self.confinement {
            set_no_new_privs(true).step("give up privileges")?;
            let filter =
                libc::sock_fprog { len: filter.len() as u16, filter: filter.as_ptr().cast_mut().cast() };
            // SAFETY: the kernel only reads the program, whose instructions have its layout.
            checked(unsafe {
                libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0, &raw const filter)
            })
            .step("filter system calls")?;
        }
        let (folder, path, flags) = match &self.program_file {
            Some(file) => (file.as_raw_fd(), c"", libc::AT_EMPTY_PATH),
            None => (libc::AT_FDCWD, &*self.program, 0),
        };
        let (arguments, environment) = (self.arguments.as_ptr(), self.environment.as_ptr());
        // SAFETY: both lists end in null, and `spawn` keeps their strings alive.
        unsafe { libc::syscall(libc::SYS_execveat, folder, path.as_ptr(), arguments, environment, flags) };
        Err(Failure("run workerd", last_errno()))
    }
}

fn checked(result: libc::c_long) -> rustix::io::Result<()> {
    if result < 0 { Err(last_errno()) } else { Ok(()) }
}

fn last_errno() -> Errno {
    Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)
}

fn set_signal_mask(fill: unsafe extern "C" fn(*mut libc::sigset_t) -> c_int) {
    let mut signals = MaybeUninit::uninit();
    // SAFETY: `fill` initialises the set before it is read.
    unsafe {
        fill(signals.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_SETMASK, signals.as_ptr(), ptr::null_mut());
    }
}
