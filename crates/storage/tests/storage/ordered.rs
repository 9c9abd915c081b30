//! A machine on which a seed fixes the run. tokio's `watch` wakes its waiters in a random order that no seed
//! reaches, so tasks that are woken together are passed on to tokio in the order in which they began.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Wake, Waker},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use leasehold_model::{Env, Machine, Tick};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

struct Ordered {
    paused: Env,
    tasks: AtomicU64,
    woken: UnboundedSender<(u64, Waker)>,
}

struct Wakeup {
    task: (u64, Waker),
    woken: UnboundedSender<(u64, Waker)>,
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        _ = self.woken.send(self.task.clone());
    }
}

pub fn env(seed: u64) -> Env {
    let (woken, mut wakeups) = unbounded_channel::<(u64, Waker)>();
    tokio::spawn(async move {
        let mut together = Vec::new();
        while wakeups.recv_many(&mut together, usize::MAX).await > 0 {
            BTreeMap::from_iter(together.drain(..)).into_values().for_each(Waker::wake);
        }
    });
    Env::new(Arc::new(Ordered { paused: Env::paused(seed), tasks: 0.into(), woken }))
}

impl Machine for Ordered {
    fn now(&self) -> Tick {
        self.paused.now()
    }

    fn wall_ms(&self) -> u64 {
        self.paused.wall_ms()
    }

    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        self.paused.sleep(time)
    }

    fn spawn(&self, mut task: BoxFuture<'static, ()>) {
        let (number, woken, mut waker) = (self.tasks.fetch_add(1, Relaxed), self.woken.clone(), None);
        self.paused.spawn(poll_fn(move |context| {
            let wakeup =
                || Arc::new(Wakeup { task: (number, context.waker().clone()), woken: woken.clone() });
            task.poll_unpin(&mut Context::from_waker(waker.get_or_insert_with(|| wakeup().into())))
        }));
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(async { work() }.boxed());
    }

    fn random(&self) -> u64 {
        self.paused.random()
    }
}
