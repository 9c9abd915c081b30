//! The system calls that a sandboxed process may make. Any other fails with `ENOSYS`.
//!
//! Notably absent: other processes (`fork`, `ptrace`), namespaces and mounts, links and device
//! files, sockets other than unix ones, `io_uring`, `bpf`, `perf_event_open`, keys and `userfaultfd`.

use std::{collections::BTreeMap, io};

use libc::*;
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

#[rustfmt::skip]
const ALLOWED: &[c_long] = &[
    // Memory.
    SYS_brk, SYS_madvise, SYS_membarrier, SYS_mincore, SYS_mmap, SYS_mprotect, SYS_mremap, SYS_msync, SYS_munmap,
    SYS_pkey_alloc, SYS_pkey_free, SYS_pkey_mprotect,
    // Threads and signals. No other process is in sight.
    SYS_execveat, SYS_exit, SYS_exit_group, SYS_futex, SYS_getpid, SYS_getpriority, SYS_gettid, SYS_restart_syscall,
    SYS_rseq, SYS_rt_sigaction, SYS_rt_sigprocmask, SYS_rt_sigreturn, SYS_sched_getaffinity, SYS_sched_getparam,
    SYS_sched_getscheduler, SYS_sched_yield, SYS_set_robust_list, SYS_set_tid_address, SYS_sigaltstack, SYS_tgkill,
    // Facts.
    SYS_clock_getres, SYS_clock_gettime, SYS_getcpu, SYS_getegid, SYS_geteuid, SYS_getgid, SYS_getrandom,
    SYS_getrusage, SYS_gettimeofday, SYS_getuid, SYS_prlimit64, SYS_sysinfo, SYS_uname,
    // Waiting.
    SYS_clock_nanosleep, SYS_epoll_create1, SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2, SYS_eventfd2,
    SYS_nanosleep, SYS_ppoll, SYS_setitimer, SYS_timerfd_create, SYS_timerfd_settime,
    // Descriptors.
    SYS_close, SYS_dup, SYS_dup3, SYS_fcntl, SYS_lseek, SYS_pipe2, SYS_pread64, SYS_preadv, SYS_pwrite64,
    SYS_pwritev, SYS_read, SYS_readv, SYS_sendfile, SYS_write, SYS_writev,
    // Files.
    SYS_faccessat, SYS_fallocate, SYS_fdatasync, SYS_flock, SYS_fstat, SYS_fsync, SYS_ftruncate, SYS_getcwd,
    SYS_getdents64, SYS_mkdirat, SYS_newfstatat, SYS_openat, SYS_readlinkat, SYS_renameat, SYS_renameat2,
    SYS_statx, SYS_unlinkat,
    // Sockets.
    SYS_accept4, SYS_bind, SYS_connect, SYS_getpeername, SYS_getsockname, SYS_getsockopt, SYS_listen,
    SYS_recvfrom, SYS_recvmsg, SYS_sendmsg, SYS_sendto, SYS_setsockopt, SYS_shutdown,
];

/// Older forms of the above, which newer architectures never had.
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const OLDER: &[c_long] = &[
    SYS_access, SYS_arch_prctl, SYS_dup2, SYS_epoll_wait, SYS_lstat, SYS_mkdir, SYS_open, SYS_poll, SYS_readlink,
    SYS_rename, SYS_stat, SYS_time, SYS_unlink,
];
#[cfg(not(target_arch = "x86_64"))]
const OLDER: &[c_long] = &[];

pub(super) fn compile() -> io::Result<BpfProgram> {
    rules().map_err(io::Error::other)
}

fn rules() -> Result<BpfProgram, BackendError> {
    let rule = |argument, comparison, value| {
        SeccompRule::new(vec![SeccompCondition::new(argument, SeccompCmpArgLen::Dword, comparison, value)?])
    };
    let one_of = |argument, values: &[u64]| {
        values.iter().map(|value| rule(argument, SeccompCmpOp::Eq, *value)).collect::<Result<Vec<_>, _>>()
    };
    let namespaces = CLONE_NEWCGROUP
        | CLONE_NEWIPC
        | CLONE_NEWNET
        | CLONE_NEWNS
        | CLONE_NEWPID
        | CLONE_NEWUSER
        | CLONE_NEWUTS;
    let only_threads = SeccompCmpOp::MaskedEq((namespaces | CLONE_THREAD) as u64);

    let mut rules: BTreeMap<_, _> = ALLOWED.iter().chain(OLDER).map(|call| (*call, Vec::new())).collect();
    rules.extend([
        // A filter can't read the flags of `clone3`. Without it, glibc uses this.
        (SYS_clone, vec![rule(0, only_threads, CLONE_THREAD as u64)?]),
        (SYS_ioctl, one_of(1, &[FIOCLEX, FIONBIO, FIONREAD])?),
        (SYS_prctl, one_of(0, &[PR_SET_NAME as u64, PR_GET_NAME as u64, PR_SET_THP_DISABLE as u64])?),
        (SYS_socket, one_of(0, &[AF_UNIX as u64])?),
        (SYS_socketpair, one_of(0, &[AF_UNIX as u64])?),
    ]);
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, SeccompAction::Errno(ENOSYS as u32), SeccompAction::Allow, architecture)?
        .try_into()
}
