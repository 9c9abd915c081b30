//! Stands in for the object host: opens objects, runs calls on them, and answers through the gate.
//!
//! It does all that the real one may: it commits without waiting, stages large commits, evicts
//! objects at will, takes its time to give an object back, and lets objects tell each other of unsaved
//! commits. Most instances run on for some seconds after their shard has left. Each instance is a process of its own.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::OptionFuture};
use leasehold_member::{Member, Miss, Owner};
use leasehold_model::{Env, Epoch, Kind, ObjectKey, ShardId};
use leasehold_storage::{Change, CommitError, Deposed, OpenError, OpenObject, PAGE_BYTES, Storage, Unsaved};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::{
    Sim,
    dice::Dice,
    history::{History, Lists},
    machine::true_wall_ms,
};

pub const FILE: &str = ".list";
/// Entries are spaced out, so that a short list has several pages.
const ENTRY_BYTES: usize = 128;
/// Sets the writes that follow from a client's apart from all others.
const NEXT_HEARER: u64 = 1 << 40;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    Read,
    Append(u64),
    /// Appends, and then tells another object of the node all that this one knows.
    Tell(u64),
    SetAlarm,
    /// What an alarm's handler does.
    Ring,
}

#[derive(Clone, Copy, Debug)]
pub struct Answer {
    pub has_alarm: bool,
}

/// The call may have run.
#[derive(Debug)]
pub struct Failed;

pub type Outcome = Result<Answer, Miss<Failed>>;
type Delivery = (Call, Option<Rumour>, oneshot::Sender<Outcome>);
type Inbox = mpsc::UnboundedSender<Delivery>;

/// What one object sends another, be it a call or an answer.
pub struct Rumour {
    lists: Lists,
    unsaved: Option<Unsaved>,
    /// What the hearer appends, if it does.
    write: u64,
}

#[derive(Clone)]
pub struct Host {
    pub sim: Sim,
    pub dice: Arc<Dice>,
    pub env: Env,
    pub member: Member,
    pub objects: Arc<[(ShardId, ObjectKey)]>,
    pub history: Arc<History>,
    /// How many calls in a thousand dawdle before they run.
    pub dawdling: u64,
    pub running: Arc<Mutex<BTreeMap<(usize, Epoch), Inbox>>>,
    pub stragglers: Arc<Mutex<BTreeMap<usize, Inbox>>>,
    /// If it isn't zero, objects that are opened can't straggle, and take this long to leave.
    pub time_to_rest: Arc<Mutex<Duration>>,
}

impl Host {
    pub async fn call(&self, storage: Storage, object: usize, call: Call) -> Outcome {
        deliver(Some(self.inbox(storage, object)), call, None).await
    }

    pub async fn call_straggler(&self, object: usize, call: Call) -> Outcome {
        deliver(self.straggler(object), call, None).await
    }

    pub fn straggler(&self, object: usize) -> Option<Inbox> {
        self.stragglers.lock().get(&object).filter(|inbox| !inbox.is_closed()).cloned()
    }

    /// Takes an object from its holder, as an import does, and leaves it as it is.
    pub async fn ask_back(self, object: usize) {
        if let (Some((_, storage)), (shard, key)) = (self.member.incarnation(), self.objects[object]) {
            drop(storage.open_to_replace(shard, key).await);
        }
    }

    fn inbox(&self, storage: Storage, object: usize) -> Inbox {
        let mut running = self.running.lock();
        running.retain(|_, inbox| !inbox.is_closed());
        let epoch = self.member.epoch(self.objects[object].0);
        let start = || {
            let (inbox, calls) = mpsc::unbounded_channel();
            self.env.spawn(self.clone().run_object(storage, object, inbox.clone(), calls));
            inbox
        };
        self.straggler(object).unwrap_or_else(|| running.entry((object, epoch)).or_insert_with(start).clone())
    }

    async fn tell(
        self,
        lists: Lists,
        write: u64,
        ahead: impl Future<Output = Result<Option<Unsaved>, Deposed>>,
    ) {
        let Ok(unsaved) = ahead.await else { return };
        let hearer = self.dice.within(0..self.objects.len() as u64) as usize;
        let inbox = match self.member.owner(self.objects[hearer].0) {
            Some(Owner::Local(storage)) => Some(self.inbox(storage, hearer)),
            _ => self.straggler(hearer),
        };
        let call = self.dice.pick(&[Call::Read, Call::Append(write)]);
        drop(deliver(inbox, call, Some(Rumour { lists, unsaved, write })));
    }

    pub async fn ring_alarms(self) {
        if self.member.config().storage.history.is_some() {
            self.env.spawn(self.clone().take_bookmarks());
            self.env.spawn(self.clone().tend_history());
        }
        let mut incarnations = self.member.storage();
        loop {
            let storage = incarnations.borrow_and_update().clone();
            if let Some(storage) = storage {
                let mut alarms = storage.due_alarms(Kind::Durable);
                while let Some(alarm) = alarms.next().await {
                    let object =
                        self.objects.iter().position(|(_, key)| *key == alarm.key).expect("a known object");
                    let (host, storage) = (self.clone(), storage.clone());
                    self.env.spawn(async move { drop(host.call(storage, object, Call::Ring).await) });
                }
            }
            drop(incarnations.changed().await);
        }
    }

    async fn run_object(
        self,
        storage: Storage,
        number: usize,
        inbox: Inbox,
        mut calls: mpsc::UnboundedReceiver<Delivery>,
    ) {
        let (shard, key) = self.objects[number];
        let open = async {
            let object = storage.open(shard, key).await?;
            if self.dice.per_mille(800) && self.time_to_rest.lock().is_zero() {
                object.allow_straggling();
            }
            Ok((object.read_files().await?.remove(FILE).unwrap_or_default(), object))
        };
        let (mut file, object) = match open.await {
            Ok(opened) => opened,
            Err(OpenError::Corrupt(damage)) => {
                assert!(self.history.excuses_damage(self.sim.now()), "lost state: {damage}");
                // A caller that is turned away tries again at once.
                return self.env.sleep(Duration::from_millis(100)).await;
            }
            Err(OpenError::At(node)) => {
                calls.close();
                while let Some((_, _, reply)) = calls.recv().await {
                    drop(reply.send(Err(Miss::At(node))));
                }
                return;
            }
            Err(_) => return,
        };
        let mut wanted_back = pin!(object.wanted_back());
        let mut straggled = pin!(async {
            object.left_behind().await;
            self.stragglers.lock().insert(number, inbox);
            self.env.sleep(self.dice.millis(self.dice.pick(&[0..200, 0..6000, 0..6000]))).await;
        });
        let (mut answers, mut process, mut heard) = (Vec::new(), storage.gate().joint(), Lists::default());
        process.enter(&object.gate());
        loop {
            let (call, rumour, reply) = tokio::select! {
                biased;
                () = &mut wanted_back => {
                    let time = Some(*self.time_to_rest.lock()).filter(|time| !time.is_zero());
                    OptionFuture::from(time.map(|time| self.env.sleep(time))).await;
                    break;
                }
                () = &mut straggled => break,
                Some(next) = calls.recv() => next,
                () = self.env.sleep(Duration::from_millis(800)) => break,
            };
            if self.dice.per_mille(self.dawdling) {
                self.env.sleep(self.dice.millis(0..1500)).await;
            }
            let mut told = if let Call::Tell(write) = call { Some(write) } else { None };
            if let Some(Rumour { lists, unsaved, write }) = rumour {
                let mut next_process =
                    (object.is_straggler() && self.dice.per_mille(300)).then(|| storage.gate().joint());
                // It goes on in another process, which has heard first.
                if let Some(next) =
                    next_process.take_if(|next| unsaved.as_ref().is_some_and(|it| next.hear(it)))
                {
                    next.enter(&object.gate());
                    process = next;
                } else if let Some(unsaved) = unsaved.filter(|unsaved| !process.hear(unsaved))
                    && unsaved.pass().await.is_err()
                {
                    continue;
                }
                self.history.follows_from(write, lists.clone());
                heard.extend(lists);
                told = self.dice.per_mille(600).then_some(write);
            }
            // The nodes of stragglers are asked by the API, after the wait for owners that a deploy stands for here.
            let is_outdated = !object.is_straggler() && self.history.is_outdated(&self.member.catalog());
            let floor = self.history.floor(number);
            match self.execute(&object, &mut file, call) {
                Ok(()) => {}
                Err(CommitError::Deposed) => {
                    drop(reply.send(Err(Miss::Failed(Failed))));
                    break;
                }
                Err(error) => panic!("{error}"),
            }
            process.include(&object.gate());
            // Some output is not known to be one object's. Only for a straggler does that ask whether its shard is still held.
            let gate = Some(object.gate()).filter(|_| !(object.is_straggler() && self.dice.per_mille(300)));
            let (passed, list, history) = (process.pass(gate.as_ref()), entries(&file), self.history.clone());
            if let Some(write) = told {
                let lists = heard.clone().into_iter().chain([(number, list.clone())]).collect();
                let ahead = process.pass_ahead(gate.as_ref());
                self.env.spawn(self.clone().tell(lists, write + NEXT_HEARER, ahead));
            }
            let answer = Answer { has_alarm: object.alarm().is_some() };
            let (storage, heard, left_behind) = (storage.clone(), heard.clone(), object.left_behind());
            answers.push(self.env.task(async move {
                let passed = passed.await.map(|()| history.answered(number, floor, &list));
                passed.iter().for_each(|()| history.shown(&heard));
                assert!(passed.is_err() || !is_outdated, "old code: object {number} answered after a deploy");
                // While its node stands, only a release closes a gate, and that must refuse commits too.
                let was_let_go =
                    passed.is_err() && !storage.is_deposed() && left_behind.now_or_never().is_none();
                assert!(!was_let_go || call == Call::Read, "object {number} committed after its release");
                drop(reply.send(passed.map(|()| answer).map_err(|_| Miss::Failed(Failed))));
            }));
            if self.dice.per_mille(20) {
                break;
            }
        }
        drop(calls);
        for answer in answers {
            answer.await;
        }
        *self.history.dropped.lock() += u64::from(object.is_dropped());
    }

    fn execute(&self, object: &OpenObject, file: &mut Vec<u8>, call: Call) -> Result<(), CommitError> {
        let mut change = Change::new();
        match call {
            Call::Read => return Ok(()),
            Call::SetAlarm => change.set_alarm(Some(true_wall_ms(&self.sim) + self.dice.within(0..5000))),
            Call::Ring => change.set_alarm(None),
            Call::Append(write) | Call::Tell(write) => {
                let (page, old_end) = (file.len() / PAGE_BYTES, file.len());
                file.extend(write.to_le_bytes().repeat(ENTRY_BYTES / 8));
                let start = page * PAGE_BYTES;
                change.write_page(FILE, page as u32, &file[start..old_end], &file[start..]);
                if self.dice.per_mille(100) {
                    object.stage(std::mem::take(&mut change))?;
                }
            }
        }
        object.commit(change)
    }
}

fn deliver(inbox: Option<Inbox>, call: Call, rumour: Option<Rumour>) -> impl Future<Output = Outcome> {
    let (reply, outcome) = oneshot::channel();
    drop(inbox.map(|inbox| inbox.send((call, rumour, reply))));
    // A call that was still in the inbox when the object closed never ran.
    outcome.map(|outcome| outcome.unwrap_or(Err(Miss::NotHere { epoch: Epoch::default() })))
}

pub fn entries(file: &[u8]) -> Vec<u64> {
    let number = |entry: &[u8]| u64::from_le_bytes(entry[..8].try_into().expect("eight bytes"));
    file.chunks(ENTRY_BYTES).map(number).collect()
}
