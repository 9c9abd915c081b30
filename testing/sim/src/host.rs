//! Stands in for the object host: opens objects, runs calls on them, and answers through the gate.
//!
//! It does all that the real one may: it commits without waiting, stages large commits, evicts
//! objects at will, takes its time to give an object back, and lets objects tell each other of unsaved
//! commits. Each instance is a process of its own.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use futures::StreamExt;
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

const FILE: &str = ".list";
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
}

impl Host {
    pub async fn call(&self, storage: Storage, object: usize, call: Call) -> Outcome {
        let outcome = self.deliver(storage, object, call, None);
        // A call that was still in the inbox when the object closed never ran.
        outcome.await.unwrap_or(Err(Miss::NotHere { epoch: Epoch::default() }))
    }

    fn deliver(
        &self,
        storage: Storage,
        object: usize,
        call: Call,
        rumour: Option<Rumour>,
    ) -> oneshot::Receiver<Outcome> {
        let (reply, outcome) = oneshot::channel();
        {
            let mut running = self.running.lock();
            running.retain(|_, inbox| !inbox.is_closed());
            let epoch = self.member.epoch(self.objects[object].0);
            let inbox = running.entry((object, epoch)).or_insert_with(|| {
                let (inbox, calls) = mpsc::unbounded_channel();
                self.env.spawn(self.clone().run_object(storage, object, calls));
                inbox
            });
            drop(inbox.send((call, rumour, reply)));
        }
        outcome
    }

    async fn tell(
        self,
        lists: Lists,
        write: u64,
        ahead: impl Future<Output = Result<Option<Unsaved>, Deposed>>,
    ) {
        let Ok(unsaved) = ahead.await else { return };
        let hearer = self.dice.within(0..self.objects.len() as u64) as usize;
        let Some(Owner::Local(storage)) = self.member.owner(self.objects[hearer].0) else { return };
        let call = self.dice.pick(&[Call::Read, Call::Append(write)]);
        self.deliver(storage, hearer, call, Some(Rumour { lists, unsaved, write }));
    }

    pub async fn ring_alarms(self) {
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

    async fn run_object(self, storage: Storage, number: usize, mut calls: mpsc::UnboundedReceiver<Delivery>) {
        let (shard, key) = self.objects[number];
        let open = async {
            let object = storage.open(shard, key).await?;
            Ok((object.read_files().await?.remove(FILE).unwrap_or_default(), object))
        };
        let (mut file, object) = match open.await {
            Ok(opened) => opened,
            Err(OpenError::Corrupt(damage)) => {
                assert!(self.history.excuses_damage(self.sim.now()), "lost state: {damage}");
                // A caller that is turned away tries again at once.
                return self.env.sleep(Duration::from_millis(100)).await;
            }
            Err(_) => return,
        };
        let mut wanted_back = pin!(object.wanted_back());
        let (mut answers, process, mut heard) = (Vec::new(), storage.gate().joint(), Lists::default());
        loop {
            let (call, rumour, reply) = tokio::select! {
                biased;
                () = &mut wanted_back => break,
                Some(next) = calls.recv() => next,
                () = self.env.sleep(Duration::from_millis(800)) => break,
            };
            if self.dice.per_mille(self.dawdling) {
                self.env.sleep(self.dice.millis(0..1500)).await;
            }
            let mut told = if let Call::Tell(write) = call { Some(write) } else { None };
            if let Some(Rumour { lists, unsaved, write }) = rumour {
                if let Some(unsaved) = unsaved.filter(|unsaved| !process.hear(unsaved))
                    && unsaved.pass().await.is_err()
                {
                    continue;
                }
                self.history.follows_from(write, lists.clone());
                heard.extend(lists);
                told = self.dice.per_mille(600).then_some(write);
            }
            let (floor, is_outdated) =
                (self.history.floor(number), self.history.is_outdated(&self.member.catalog()));
            match self.execute(&object, &mut file, call) {
                Ok(()) => {}
                Err(CommitError::Deposed) => {
                    drop(reply.send(Err(Miss::Failed(Failed))));
                    break;
                }
                Err(error) => panic!("{error}"),
            }
            let (passed, list, history) =
                (process.pass(Some(&object.gate())), entries(&file), self.history.clone());
            if let Some(write) = told {
                let lists = heard.clone().into_iter().chain([(number, list.clone())]).collect();
                let ahead = process.pass_ahead(Some(&object.gate()));
                self.env.spawn(self.clone().tell(lists, write + NEXT_HEARER, ahead));
            }
            let answer = Answer { has_alarm: object.alarm().is_some() };
            let (storage, heard) = (storage.clone(), heard.clone());
            answers.push(self.env.task(async move {
                let passed = passed.await.map(|()| history.answered(number, floor, &list));
                passed.iter().for_each(|()| history.shown(&heard));
                assert!(passed.is_err() || !is_outdated, "old code: object {number} answered after a deploy");
                // While its node stands, only a release closes a gate, and that must refuse commits too.
                let was_let_go = passed.is_err() && !storage.is_deposed();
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

fn entries(file: &[u8]) -> Vec<u64> {
    let number = |entry: &[u8]| u64::from_le_bytes(entry[..8].try_into().expect("eight bytes"));
    file.chunks(ENTRY_BYTES).map(number).collect()
}
