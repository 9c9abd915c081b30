//! One socket, from a model of the glue to a real junction, with every queue between them taking its turns in any order.

use bytes::BytesMut;
use futures::FutureExt;
use leasehold_model::NamespaceId;
use leasehold_streams::websocket::{Kind, Message};
use proptest::prelude::*;

use super::*;
use crate::{
    backlog::Backlog,
    line::Inbox,
    socket::{
        batch::{Delivery, marker},
        junction::Junction,
    },
    wire::{build::Pipelined, socket::Payload},
};

const ID: &str = "id";

#[derive(Clone, Copy, Debug)]
enum Step {
    Send,
    Gather,
    EndTurn,
    /// workerd writes what is first in the socket's queue, or in the feed's.
    WriteOwn,
    WriteBatch,
    /// The socket takes its seat before its call has reached the process, which the next step is.
    Listen,
    Join,
    Seat,
    PassOwn,
    PassBatch,
    TakeGathered,
}

const STEPS: [Step; 11] = {
    use Step::*;
    [EndTurn, Join, WriteOwn, WriteBatch, Seat, PassOwn, PassBatch, TakeGathered, Listen, Send, Gather]
};

type Gathering = (u64, bool, Vec<String>);

struct World {
    sent: Vec<String>,
    gathering: Option<Gathering>,
    batches: u64,
    marked: u64,
    own_queue: VecDeque<String>,
    feed_queue: VecDeque<Gathering>,
    own_read: VecDeque<String>,
    batches_read: VecDeque<Gathering>,
    audience: Arc<Audience>,
    /// It is present once its line's messages are noted.
    place: Option<Place>,
    early_place: Option<Place>,
    is_joined: bool,
    inbox: Arc<Inbox>,
    junction: Junction,
}

impl World {
    fn new() -> Self {
        let (
            sent,
            gathering,
            batches,
            marked,
            own_queue,
            feed_queue,
            own_read,
            batches_read,
            audience,
            place,
        ) = Default::default();
        let junction = Junction::new(0, Some(ID.into()), NamespaceId([0; 16]), Backlog::default(), false);
        let inbox = Inbox::new(&Backlog::default());
        Self {
            sent,
            gathering,
            batches,
            marked,
            own_queue,
            feed_queue,
            own_read,
            batches_read,
            audience,
            place,
            early_place: None,
            is_joined: false,
            inbox,
            junction,
        }
    }

    fn next_message(&mut self) -> String {
        self.sent.push_mut(self.sent.len().to_string()).clone()
    }

    fn mark(&mut self) {
        if std::mem::replace(&mut self.marked, self.batches) < self.batches {
            self.own_queue.push_back(format!("{ID} {}", self.batches));
        }
    }

    fn take(&mut self, step: Step) -> Option<()> {
        match step {
            Step::Send => {
                self.take(Step::EndTurn);
                self.mark();
                let message = self.next_message();
                self.own_queue.push_back(message);
            }
            Step::Gather => {
                let (message, new) =
                    (self.next_message(), (self.batches + 1, !self.own_queue.is_empty(), Vec::new()));
                self.gathering.get_or_insert(new).2.push(message);
            }
            Step::EndTurn => {
                let &mut (number, is_marked, _) = self.feed_queue.push_back_mut(self.gathering.take()?);
                self.batches = number;
                is_marked.then(|| self.mark());
            }
            Step::Listen if !self.is_joined => {
                self.early_place.insert(self.audience.take_seat(0)?).open(Outlet::Here(self.inbox.clone()));
            }
            Step::Join => {
                self.is_joined = true;
                self.early_place.as_ref()?.close();
            }
            Step::Listen => {}
            Step::WriteOwn | Step::Seat if !self.is_joined => {}
            Step::WriteOwn => {
                let text = self.own_read.push_back_mut(self.own_queue.pop_front()?);
                self.place.as_ref()?.note(marker(text.as_bytes(), ID));
            }
            Step::WriteBatch => {
                self.audience.note_batch(self.batches_read.push_back_mut(self.feed_queue.pop_front()?).0)
            }
            Step::Seat => {
                let place = self.early_place.take().or_else(|| self.audience.take_seat(0))?;
                self.own_read.iter().for_each(|text| place.note(marker(text.as_bytes(), ID)));
                place.open(Outlet::Here(self.inbox.clone()));
                self.place = Some(place);
            }
            Step::PassOwn => {
                assert!(self.place.as_ref()?.earlier_batches().map_or(Some(true), |it| it.now_or_never())?);
                let (message, mut frame) =
                    (Message::new(Kind::Text, self.own_read.pop_front()?.as_bytes()), BytesMut::new());
                Payload::from_message(&message).send(&mut frame, 9, Pipelined::Export(0));
                self.junction.hear_callee(&frame, &self.inbox.tray).unwrap();
            }
            Step::PassBatch => {
                let (number, is_marked, texts) = self.batches_read.pop_front()?;
                let messages =
                    texts.iter().map(|it| Parcel::of(true, it.as_bytes(), &Backlog::default())).collect();
                let deliveries =
                    (0..texts.len()).map(|message| Delivery { seat: 0, message, is_marked }).collect();
                self.audience.spread(Batch { number, messages, deliveries }).unwrap();
            }
            Step::TakeGathered => self.junction.take_gathered(&self.inbox.tray).unwrap(),
        }
        Some(())
    }

    fn heard(&self) -> Vec<String> {
        self.junction.unsent().map(|it| String::from_utf8_lossy(it.payload()).into()).collect()
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn a_socket_gets_its_messages_in_order(steps in prop::collection::vec(prop::sample::select(&STEPS[..]), 0..80)) {
        let mut world = World::new();
        steps.iter().for_each(|step| _ = world.take(*step));
        for step in STEPS[..8].repeat(3 * steps.len()) {
            world.take(step);
        }
        prop_assert_eq!(world.heard(), world.sent);
    }
}

#[test]
fn a_batch_that_is_lost_with_its_feed_cuts_every_socket_that_it_may_have_been_for() {
    let audience = Arc::<Audience>::default();
    let place = audience.take_seat(0).unwrap();
    for (feed, sent, is_cut) in [(1, (0, 2), false), (2, (1, 2), true)] {
        assert_eq!([audience.begin_feed(), audience.begin_feed()], [Some(feed), None]);
        audience.end_feed(Some(sent));
        assert_eq!(place.was_cut().now_or_never().is_some(), is_cut);
    }
    assert_eq!(place.earlier_batches().and_then(|it| it.now_or_never()), Some(false));
    let counts = [1, 2].map(|number| audience.take_seat(number).unwrap().count());
    assert_eq!((place.count(), counts), (None, [None, Some(0)]));
}
