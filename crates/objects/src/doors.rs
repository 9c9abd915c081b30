//! The hold on a set of shards that are about to move together.
//!
//! An object that has left can't answer until its shard has a new owner, and that has to wait for all the others. So if one
//! left while another's work still needed it, only a cut could end the wait:
//!
//! ```text
//! the seat map leaves ── the cart's payment calls it, and is held
//!                        the release waits for the cart, which waits for the release
//! ```
//!
//! So an object that has finished its work *rests*, and still takes the calls of [awaited](leasehold_runtime::Agent)
//! callers. Once all of them rest at the same time the hold is *closed*, and they leave.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Instant,
};

use futures::future::OptionFuture;
use leasehold_model::{Kind, ShardId};
use leasehold_runtime::Agent;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout_at};
use tokio_util::sync::CancellationToken;

use crate::handover::{WORK_LIMIT, lets_in};

pub struct Doors {
    /// For each shard, whether it is in `holds`. Calls to the others take no lock.
    are_held: Box<[AtomicBool]>,
    holds: Mutex<HashMap<ShardId, Arc<Hold>>>,
}

pub struct Hold {
    since: Instant,
    objects: Mutex<Count>,
    emptied: Notify,
    /// Cancelled under the lock of `objects`.
    closed: CancellationToken,
    ended: CancellationToken,
}

#[derive(Default)]
struct Count {
    present: u32,
    working: u32,
}

/// An object's part in a hold, until it has left its process.
pub struct Stake {
    pub hold: Arc<Hold>,
    /// When its calls were first held.
    pub since: Instant,
    is_working: bool,
}

/// Calls to these shards are held until this is dropped.
pub struct Shut {
    doors: Arc<Doors>,
    pub shards: Vec<ShardId>,
    pub hold: Arc<Hold>,
}

impl Doors {
    pub fn new() -> Arc<Self> {
        let are_held = (0..ShardId::COUNT).map(|_| AtomicBool::new(false)).collect();
        Arc::new(Self { are_held, holds: Mutex::default() })
    }

    /// A peer may name any number as a shard. Storage refuses those that don't exist.
    fn is_held(&self, shard: ShardId) -> &AtomicBool {
        &self.are_held[(shard.0 % ShardId::COUNT) as usize]
    }

    pub fn hold_on(&self, shard: ShardId) -> Option<Arc<Hold>> {
        self.is_held(shard).load(SeqCst).then(|| self.holds.lock().get(&shard).cloned())?
    }

    /// Waits until a call may go to its object, and says whether it had to.
    pub async fn pass(&self, shard: ShardId, kind: Kind, caller: Option<&Agent>) -> bool {
        let mut was_held = false;
        while let Some(hold) = self.hold_on(shard) {
            let hastened = OptionFuture::from(caller.map(Agent::hastened));
            if hold.lets_in(kind, caller.and_then(Agent::due)) {
                break;
            }
            was_held = true;
            tokio::select! {
                () = hold.ended.cancelled() => {}
                Some(()) = hastened => {}
            }
        }
        was_held
    }

    pub fn shut(self: &Arc<Self>, shards: Vec<ShardId>) -> Shut {
        let (objects, emptied, closed, ended) = Default::default();
        let since = tokio::time::Instant::now().into_std();
        let hold = Arc::new(Hold { since, objects, emptied, closed, ended });
        self.holds.lock().extend(shards.iter().map(|shard| (*shard, hold.clone())));
        shards.iter().for_each(|shard| self.is_held(*shard).store(true, SeqCst));
        Shut { doors: self.clone(), shards, hold }
    }
}

/// Whether objects of this kind can have work that calls others. A database only answers, so it serves all until the close.
pub fn can_call(kind: Kind) -> bool {
    kind == Kind::Durable
}

impl Hold {
    pub fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    pub async fn closed(&self) {
        self.closed.cancelled().await;
    }

    /// Whether an object of this kind may be given a call whose caller is `due` then.
    pub fn lets_in(&self, kind: Kind, due: Option<Instant>) -> bool {
        !self.is_closed() && (!can_call(kind) || lets_in(self.since + WORK_LIMIT, due))
    }

    /// Whether such a call would wait at the door. One that was sent back to a hold that has ended would return at once, for ever.
    pub fn keeps_out(&self, kind: Kind, due: Option<Instant>) -> bool {
        !self.lets_in(kind, due) && !self.ended.is_cancelled()
    }

    /// `None` if objects of this kind serve on for now. It begins as working.
    pub fn stake(self: &Arc<Self>, kind: Kind) -> Option<Stake> {
        let since = if can_call(kind) { self.since } else { self.is_closed().then(Instant::now)? };
        let mut objects = self.objects.lock();
        *objects = Count { present: objects.present + 1, working: objects.working + 1 };
        Some(Stake { hold: self.clone(), since, is_working: true })
    }

    /// Closes it once all its objects rest, or their work has had its time.
    pub async fn close(&self) {
        let all_rest = self.until(|objects| {
            if objects.working == 0 {
                self.closed.cancel();
            }
            self.is_closed()
        });
        _ = timeout_at((self.since + WORK_LIMIT).into(), all_rest).await;
        self.closed.cancel();
    }

    pub async fn until_all_have_left(&self) {
        self.until(|objects| objects.present == 0).await;
    }

    async fn until(&self, is_done: impl Fn(&Count) -> bool) {
        while !is_done(&self.objects.lock()) {
            self.emptied.notified().await;
        }
    }
}

impl Stake {
    /// Fails if the hold is closed. Otherwise that stays open for as long as the object works, up to the limit.
    pub fn resume_work(&mut self) -> bool {
        self.set_working(true);
        !self.hold.is_closed()
    }

    pub fn set_working(&mut self, is_working: bool) {
        let mut objects = self.hold.objects.lock();
        objects.working += u32::from(is_working);
        objects.working -= u32::from(std::mem::replace(&mut self.is_working, is_working));
        if objects.working == 0 {
            self.hold.emptied.notify_one();
        }
    }
}

impl Drop for Stake {
    fn drop(&mut self) {
        self.hold.objects.lock().present -= 1;
        self.set_working(false);
    }
}

impl Drop for Shut {
    fn drop(&mut self) {
        let mut holds = self.doors.holds.lock();
        for shard in &self.shards {
            self.doors.is_held(*shard).store(false, SeqCst);
            holds.remove(shard);
        }
        drop(holds);
        self.hold.closed.cancel();
        self.hold.ended.cancel();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    const SHARD: ShardId = ShardId(7);

    #[tokio::test]
    async fn a_hold_closes_only_when_all_rest_at_once() {
        let shut = Doors::new().shut(vec![SHARD]);
        let [mut cart, mut seats] = [(); 2].map(|()| shut.hold.stake(Kind::Durable).unwrap());
        let mut close = pin!(shut.hold.close());
        seats.set_working(false);
        assert!(poll!(&mut close).is_pending());
        assert!(seats.resume_work());
        cart.set_working(false);
        assert!(poll!(&mut close).is_pending());
        seats.set_working(false);
        assert!(poll!(&mut close).is_ready());
        assert!(!cart.resume_work());
    }

    #[tokio::test(start_paused = true)]
    async fn endless_work_keeps_it_open_only_up_to_the_limit() {
        let (shut, began) = (Doors::new().shut(vec![SHARD]), tokio::time::Instant::now());
        let _cart = shut.hold.stake(Kind::Durable);
        shut.hold.close().await;
        assert_eq!(began.elapsed(), WORK_LIMIT);
    }

    #[tokio::test]
    async fn a_held_call_passes_once_its_caller_is_awaited_or_the_hold_has_ended() {
        let (doors, caller) = (Doors::new(), Arc::<Agent>::default());
        let shut = doors.shut(vec![SHARD]);
        let mut from_object = pin!(doors.pass(SHARD, Kind::Durable, Some(&caller)));
        let mut from_outside = pin!(doors.pass(SHARD, Kind::Durable, None));
        let _in_no_hurry = caller.await_until(Instant::now() + WORK_LIMIT * 4);
        assert!(poll!(&mut from_object).is_pending());
        let _awaiting = caller.await_until(Instant::now() + WORK_LIMIT);
        assert!(poll!(from_object).is_ready() && poll!(&mut from_outside).is_pending());
        drop(shut);
        assert!(poll!(from_outside).is_ready());
    }
}
