//! The rules of the waiting rooms, applied to each frame as it comes, and how long each person waited for each update.
//!
//! Updates are due at fixed times, and a person is owed every one from their arrival on. Hearing a later one settles it.
//! So an alarm that is late, a room that skips, a socket that closes and a person who can't get in all count as waiting.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::sightings::{Availability, Sightings};
use super::{EventTallies, second};
use crate::Tally;
use crate::history::{Breach, Micros};
use crate::summary::grown;

pub type Wrong = (Breach, String);

/// When updates are due, on the session's clock.
#[derive(Clone, Copy)]
pub struct Schedule {
    pub opened: i64,
    pub every: i64,
}

impl Schedule {
    fn due(self, number: u64) -> Micros {
        self.opened.saturating_add(self.every.saturating_mul(number as i64)).max(0) as Micros
    }

    fn first_after(self, time: Micros) -> u64 {
        ((time as i64 - self.opened).max(0) / self.every + 1) as u64
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct Place {
    pub room: u64,
    pub place: u64,
}

/// A socket's first frame. The room's latest update follows it, if there is one.
#[derive(Deserialize)]
struct Greeting {
    #[serde(flatten)]
    place: Place,
    sequence: u64,
}

#[derive(Deserialize)]
struct Update {
    sequence: u64,
    number: u64,
    admitted: u64,
    #[serde(flatten)]
    availability: Availability,
}

struct Heard {
    text: Bytes,
    update: Update,
    first: Micros,
}

pub struct Person {
    pub arrives: Micros,
    pub place: Option<Place>,
    /// Whether an update has said that this person's turn has come.
    pub is_admitted: bool,
    /// The last that was heard of, on any socket.
    sequence: u64,
    /// What the socket must bring next, once it has been greeted.
    expected: Option<u64>,
    first_owed: u64,
}

pub struct Lines {
    schedule: Schedule,
    pub people: Vec<Person>,
    places: HashMap<Place, usize>,
    /// By room, and then by sequence.
    rooms: Vec<BTreeMap<u64, Heard>>,
    /// By second.
    joins: Vec<Tally>,
    /// By number.
    updates: BTreeMap<u64, Tally>,
}

fn parse<T: DeserializeOwned>(text: &[u8]) -> Result<T, Wrong> {
    serde_json::from_slice(text)
        .map_err(|error| (Breach::GarbledAnswer, format!("{error} in {}", String::from_utf8_lossy(text))))
}

impl Lines {
    pub fn new(schedule: Schedule, rooms: u64, arrivals: impl Iterator<Item = Micros>) -> Self {
        let person = |arrives| Person {
            arrives,
            place: None,
            is_admitted: false,
            sequence: 0,
            expected: None,
            first_owed: schedule.first_after(arrives),
        };
        Self {
            schedule,
            people: arrivals.map(person).collect(),
            places: HashMap::new(),
            rooms: (0..rooms).map(|_| BTreeMap::new()).collect(),
            joins: Vec::new(),
            updates: BTreeMap::new(),
        }
    }

    pub fn hang_up(&mut self, person: usize) {
        self.people[person].expected = None;
    }

    pub fn hear(&mut self, person: usize, text: &[u8], now: Micros) -> Result<(), Wrong> {
        let Person { expected: Some(expected), place: Some(Place { room, place }), .. } = self.people[person]
        else {
            return self.greet(person, parse(text)?, now);
        };
        let (sequence, number, admitted) = self.read(room, expected, text, now)?;
        if sequence != expected {
            let breach = if sequence > expected { Breach::LostFrame } else { Breach::RepeatedFrame };
            return Err((breach, format!("room {room}'s frame {sequence} came in place of {expected}")));
        }
        let person = &mut self.people[person];
        (person.sequence, person.expected, person.is_admitted) =
            (sequence, Some(sequence + 1), place <= admitted);
        for owed in person.first_owed..=number {
            self.updates.entry(owed).or_default().add_accepted(now.saturating_sub(self.schedule.due(owed)));
        }
        person.first_owed = person.first_owed.max(number + 1);
        Ok(())
    }

    fn greet(
        &mut self,
        index: usize,
        Greeting { place, sequence }: Greeting,
        now: Micros,
    ) -> Result<(), Wrong> {
        let person = &mut self.people[index];
        if place.room >= self.rooms.len() as u64 {
            return Err((Breach::GarbledAnswer, format!("{place:?} is in no room")));
        }
        if let Some(earlier) = person.place.filter(|earlier| *earlier != place) {
            return Err((Breach::LostWrite, format!("{earlier:?} became {place:?}")));
        }
        if *self.places.entry(place).or_insert(index) != index {
            return Err((Breach::LostWrite, format!("two people were given {place:?}")));
        }
        if sequence < person.sequence {
            return Err((
                Breach::StaleAnswer,
                format!("{place:?} went back from frame {} to {sequence}", person.sequence),
            ));
        }
        if person.place.replace(place).is_none() {
            grown(&mut self.joins, second(person.arrives)).add_accepted(now.saturating_sub(person.arrives));
        }
        (person.sequence, person.expected) = (sequence, Some(sequence.max(1)));
        Ok(())
    }

    /// Gives a frame's sequence, number and last admitted place. All of a room get the same text, so it is parsed once.
    fn read(&mut self, room: u64, expected: u64, text: &[u8], now: Micros) -> Result<(u64, u64, u64), Wrong> {
        let frames = &mut self.rooms[room as usize];
        let gist = |update: &Update| (update.sequence, update.number, update.admitted);
        if let Some(known) = frames.get(&expected).filter(|known| known.text == text) {
            return Ok(gist(&known.update));
        }
        let update: Update = parse(text)?;
        let shown = String::from_utf8_lossy(text);
        if update.number > self.schedule.first_after(now) {
            return Err((Breach::GarbledAnswer, format!("{shown} came long before it was due")));
        }
        if let Some(known) = frames.get(&update.sequence) {
            let forked = (Breach::ForkedState, format!("room {room} sent both {:?} and {shown}", known.text));
            return if known.text == text { Ok(gist(&update)) } else { Err(forked) };
        }
        let follows = |earlier: &Update, later: &Update| {
            earlier.number < later.number && earlier.admitted <= later.admitted
        };
        let (before, after) =
            (frames.range(..update.sequence).next_back(), frames.range(update.sequence..).next());
        if before.is_some_and(|(_, it)| !follows(&it.update, &update))
            || after.is_some_and(|(_, it)| !follows(&update, &it.update))
        {
            return Err((
                Breach::StaleAnswer,
                format!("{shown} is out of order among room {room}'s updates"),
            ));
        }
        let gist = gist(&update);
        frames.insert(update.sequence, Heard { text: Bytes::copy_from_slice(text), update, first: now });
        Ok(gist)
    }

    /// Whether all who had arrived by then have a place, and have heard every update that was due.
    pub fn have_heard_until(&self, end: Micros) -> bool {
        let first_unowed = self.schedule.first_after(end);
        let arrived = self.people.iter().filter(|person| person.arrives <= end);
        arrived.into_iter().all(|person| person.place.is_some() && person.first_owed >= first_unowed)
    }

    /// By second, of what was due by the end. What is still owed has failed.
    pub fn tallies(&self, end: Micros) -> Vec<EventTallies> {
        let (mut updates, first_unowed) = (self.updates.clone(), self.schedule.first_after(end));
        let joins =
            self.joins.iter().map(|joins| EventTallies { joins: joins.clone(), ..EventTallies::default() });
        let mut seconds = Vec::from_iter(joins);
        for person in self.people.iter().filter(|person| person.arrives <= end) {
            grown(&mut seconds, second(person.arrives)).joins.failed += u64::from(person.place.is_none());
            (person.first_owed..first_unowed).for_each(|owed| updates.entry(owed).or_default().failed += 1);
        }
        for (number, tally) in updates.range(..first_unowed) {
            grown(&mut seconds, second(self.schedule.due(*number))).updates.merge(tally);
        }
        seconds
    }

    /// An update is a poll that began when it was due.
    pub fn show(&self, sightings: &mut Sightings) {
        for Heard { update, first, .. } in self.rooms.iter().flat_map(BTreeMap::values) {
            sightings.add(update.availability.clone(), self.schedule.due(update.number), *first);
        }
    }
}
