//! Measures what a process's objects take from each other: room in their heap, and time on their thread.
//!
//! A timer on the process's CPU time notes which instance is running. One that is found there again and again, with no poll
//! between, has had a *long turn*. So an idle process pays nothing, and a call nothing of its own.

use std::{
    cell::Cell,
    collections::HashMap,
    ffi::{c_int, c_long, c_ulong},
    sync::{
        OnceLock,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

use crate::{
    program::{self, Context},
    wire::Header,
};

/// One object's turn is long from here on, in CPU time. The garbage collector's pauses in a usual heap are shorter.
const LONG_TURN_MS: u32 = 100;
const SAMPLE_MS: u32 = 20;
const SIGPROF: c_int = 27;
const ITIMER_PROF: c_int = 2;
const CLOCK_THREAD_CPUTIME_ID: c_int = 3;
const SA_ONSTACK: c_int = 0x0800_0000;
const SA_RESTART: c_int = 0x1000_0000;

/// glibc's `struct sigaction`.
#[repr(C)]
struct Action {
    handler: extern "C" fn(c_int),
    mask: [c_ulong; 16],
    flags: c_int,
    restorer: usize,
}

unsafe extern "C" {
    fn sigaction(signal: c_int, new: &Action, old: Option<&mut Action>) -> c_int;
    safe fn setitimer(which: c_int, new: &[[c_long; 2]; 2], old: Option<&mut [[c_long; 2]; 2]>) -> c_int;
    safe fn clock_gettime(clock: c_int, time: &mut [c_long; 2]) -> c_int;
}

static HEADER: OnceLock<&'static Header> = OnceLock::new();
/// The long turn that has yet to be reported. Only one thread uses these, but a signal may come between any two steps.
static LONG_CONTEXT: AtomicUsize = AtomicUsize::new(0);
static LONG_MS: AtomicU32 = AtomicU32::new(0);

thread_local! {
    /// Where workerd keeps the running context, if this is the thread that runs objects.
    static RUNNING: Cell<Option<&'static AtomicUsize>> = const { Cell::new(None) };
    /// The context and the count of polls at the last sample, and the thread's CPU time when those were first seen.
    static TURN: Cell<((usize, u32), u32)> = const { Cell::new(((0, 0), 0)) };
}

/// The object that each context was last made for. The allocator uses addresses again, which bounds it.
#[derive(Default)]
pub struct Instances(HashMap<Context, [u8; 32]>);

impl Instances {
    /// Without the timer, as under a stricter filter than ours, no turn is ever found long.
    pub fn add(&mut self, context: Context, object: [u8; 32], header: &'static Header) {
        if HEADER.set(header).is_ok() {
            RUNNING.set(Some(program::running_context()));
            let action =
                Action { handler: sample, mask: [0; 16], flags: SA_ONSTACK | SA_RESTART, restorer: 0 };
            // SAFETY: the handler takes no lock, follows none of workerd's pointers, and makes no call that sets errno.
            if unsafe { sigaction(SIGPROF, &action, None) } == 0 {
                setitimer(ITIMER_PROF, &[[0, c_long::from(SAMPLE_MS) * 1000]; 2], None);
            }
        }
        self.0.insert(context, object);
    }

    /// Whose the long turn since the last poll was, and how many milliseconds it took.
    pub fn take_long_turn(&self) -> Option<([u8; 32], u32)> {
        let ms = Some(LONG_MS.swap(0, Relaxed)).filter(|ms| *ms > 0)?;
        HEADER.get()?.long_turn_ms.store(0, Relaxed);
        Some((*self.0.get(&Context::at(LONG_CONTEXT.load(Relaxed)))?, ms))
    }
}

pub fn has_had_long_turn() -> bool {
    LONG_MS.load(Relaxed) > 0
}

extern "C" fn sample(_signal: c_int) {
    let Some((running, header)) = RUNNING.get().zip(HEADER.get()) else { return };
    let (found, mut time) = ((running.load(Relaxed), header.polls.load(Relaxed)), [0; 2]);
    // The timer also counts V8's other threads.
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &mut time);
    let (now_ms, (last, since_ms)) = ((time[0] * 1000 + time[1] / 1_000_000) as u32, TURN.get());
    if found != last || found.0 == 0 {
        return TURN.set((found, now_ms));
    }
    let ms = now_ms.wrapping_sub(since_ms).saturating_add(SAMPLE_MS);
    if ms >= LONG_TURN_MS {
        LONG_CONTEXT.store(found.0, Relaxed);
        LONG_MS.store(ms, Relaxed);
        header.long_turn_ms.store(ms, Relaxed);
    }
}

/// Call it only from the function's own JavaScript.
pub fn weigh_heap(header: &Header) {
    let bytes = program::heap_bytes();
    _ = header.first_heap_bytes.compare_exchange(0, bytes, Relaxed, Relaxed);
    header.heap_bytes.store(bytes, Relaxed);
}
