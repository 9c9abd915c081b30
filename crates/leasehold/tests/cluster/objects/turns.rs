//! An object and its facets come back as some turns left them, however those turns and their process end.

use std::{collections::BTreeMap, time::Duration};

use leasehold_testbed::Reply;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use reqwest::Method;
use serde::Serialize;

use super::*;

const STORES: [&str; 5] = ["root", "left", "right", "original", "copy"];

/// The version of each store's rows, or 0 for none.
type State = BTreeMap<&'static str, i64>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
enum Change {
    Write,
    Replace,
    ReplaceTwice,
    DeleteFacet,
    CloneFacet,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
enum Ending {
    Return,
    Abort,
    Throw,
    Violate,
    Heap,
    HeapBeforeWriting,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
struct Turn {
    store: &'static str,
    change: Change,
    version: i64,
    ending: Ending,
    is_slow: bool,
}

impl Turn {
    fn replaces_facets(&self) -> bool {
        self.store == "root" && matches!(self.change, Change::Replace | Change::ReplaceTwice)
    }

    fn after(&self, mut state: State) -> State {
        match self.change {
            _ if self.replaces_facets() => state.values_mut().for_each(|version| *version = 0),
            Change::DeleteFacet => _ = state.insert("copy", 0),
            Change::CloneFacet => _ = state.insert("copy", state["original"]),
            Change::Write | Change::Replace | Change::ReplaceTwice => {}
        }
        state.insert(self.store, self.version);
        state
    }
}

/// Turns that commute, to be run at once.
fn random_turns(random: &mut StdRng, version: i64) -> Vec<Turn> {
    use {Change::*, Ending::*};
    let mut turn = |store, changes: &[Change]| Turn {
        store,
        change: *changes.choose(random).unwrap(),
        version,
        ending: match random.random_range(0..20) {
            0 => *[Heap, HeapBeforeWriting].choose(random).unwrap(),
            1..9 => *[Abort, Throw, Violate].choose(random).unwrap(),
            _ => Return,
        },
        is_slow: random.random(),
    };
    let root = turn("root", &[Write, Replace, ReplaceTwice, DeleteFacet, CloneFacet]);
    let [left, right] = ["left", "right"].map(|store| turn(store, &[Write, Replace, ReplaceTwice]));
    match random.random_range(0..3) {
        0 => vec![left, right],
        1 if !root.replaces_facets() => vec![left, root, right],
        _ => vec![root],
    }
}

struct Rig {
    cluster: Cluster,
    app: App,
}

impl Rig {
    async fn start() -> Self {
        Self::at("2026-12-01").await
    }

    async fn at(compatibility_date: &str) -> Self {
        let cluster = Cluster::start(1).await;
        let script = Script::new("turns", include_str!("turns.js"))
            .set("compatibility_date", json!(compatibility_date));
        Self { app: cluster.deploy(script.object("ROOTS", "Root")).await, cluster }
    }

    async fn try_to(&self, call: Value) -> Option<Value> {
        let reply = Reply::try_to(self.app.request(Method::POST, "/").body(call.to_string())).await;
        reply.ok().filter(|reply| reply.status == 200).map(|reply| reply.json())
    }

    async fn insist(&self, call: Value) -> Value {
        eventually(&format!("{call} succeeds"), async || self.try_to(call.clone()).await).await
    }

    async fn state(&self) -> State {
        let versions: Vec<i64> =
            serde_json::from_value(self.insist(json!(["versions", STORES])).await).unwrap();
        STORES.into_iter().zip(versions).collect()
    }

    /// Gives each store rows of its own.
    async fn fill(&self, first_version: i64) -> State {
        let state = State::from_iter(STORES.into_iter().zip(first_version..));
        self.insist(json!(["set", state])).await;
        state
    }

    /// Runs a transaction that awaits a call after its `acts`, and leaves the copy with this version unless it is aborted.
    async fn check_transaction(&self, acts: &str, copy: i64) {
        let acts = Vec::from_iter(acts.split(' '));
        for is_aborted in [true, false] {
            let mut expected = self.fill(1).await;
            let call = json!(["transact", acts, {"isAborted": is_aborted}]);
            assert_eq!(self.try_to(call.clone()).await.is_none(), is_aborted, "{call}");
            if !is_aborted {
                expected.insert("copy", copy);
                expected.extend(acts.contains(&"write").then_some(("root", 10)));
                // What was saved counts, and not the local files.
                self.cluster.process().runtimes().into_iter().for_each(|process| process.kill());
            }
            assert_eq!(self.state().await, expected, "{call}");
        }
    }

    /// Fails unless each turn is whole or absent: whole if it was confirmed, and absent if it ended in a reset.
    async fn check(&self, version: i64, turns: &[Turn], is_held: bool, kill_after: Option<Duration>) {
        let mut allowed = vec![self.fill(version + 1).await];
        let kill = async {
            tokio::time::sleep(kill_after?).await;
            self.cluster.process().runtimes().into_iter().for_each(|process| process.kill());
            Some(())
        };
        let (confirmed, _) = tokio::join!(self.try_to(json!(["play", turns, is_held])), kill);
        for (index, turn) in turns.iter().enumerate().filter(|(_, turn)| turn.ending == Ending::Return) {
            let after = Vec::from_iter(allowed.iter().map(|state| turn.after(state.clone())));
            if confirmed.as_ref().is_some_and(|confirmed| confirmed[index] == true) {
                allowed.clear();
            }
            allowed.extend(after);
        }
        let state = self.state().await;
        assert!(allowed.contains(&state), "a turn was split: {state:?} after {turns:?}, held: {is_held}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_turns_are_whole_or_absent_however_they_end() {
    let (rig, mut random) = (Rig::start().await, StdRng::seed_from_u64(1));
    for version in (10..).step_by(10).take(40) {
        let turns = random_turns(&mut random, version);
        let kill_after = random.random_ratio(1, 6).then(|| Duration::from_millis(random.random_range(0..60)));
        rig.check(version, &turns, random.random(), kill_after).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_kind_of_reset_saves_a_removal_alone() {
    use {Change::*, Ending::*};
    let rig = Rig::start().await;
    for (store, change) in [("root", Replace), ("root", DeleteFacet), ("root", CloneFacet), ("left", Replace)]
    {
        for ending in [Abort, Throw, Violate, Heap, HeapBeforeWriting] {
            rig.check(10, &[Turn { store, change, version: 10, ending, is_slow: false }], true, None).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_awaits_beside_a_deletion_is_no_lost_turn() {
    let rig = Rig::start().await;
    for way in ["after", "before", "around"] {
        rig.fill(1).await;
        assert!(rig.try_to(json!(["wait", way, 10])).await.is_some(), "{way}");
        let state = rig.state().await;
        assert_eq!((state["root"], state["copy"]), (10, 0), "{way}");
    }
    rig.fill(1).await;
    assert!(rig.try_to(json!(["waitInNewFacet", 10])).await.is_some());
    assert_eq!(rig.state().await["left"], 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_deletes_a_facet_may_await_a_call_in_a_busy_process() {
    let rig = Rig::start().await;
    rig.fill(1).await;
    assert!(rig.try_to(json!(["wait", "busy", 10])).await.is_some(), "it failed with no deletion");
    let answer = rig.try_to(json!(["wait", "busyAround", 20]));
    let answer = tokio::time::timeout(Duration::from_secs(15), answer).await;
    assert!(answer.expect("the deletion stalled it").is_some());
    let state = rig.state().await;
    assert_eq!((state["root"], state["copy"]), (20, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_deletes_a_facet_and_awaits_is_whole_or_absent() {
    let rig = Rig::start().await;
    // The last may have meant to write after its await.
    for acts in ["write delete", "delete write", "delete delete write", "delete"] {
        rig.check_transaction(acts, 0).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_clones_a_facet_and_awaits_is_whole_or_absent() {
    let rig = Rig::start().await;
    for acts in ["write clone", "clone write", "delete clone write", "clone clone write"] {
        rig.check_transaction(acts, 4).await;
    }
    rig.check_transaction("clone delete write", 0).await;
    let busily = rig.try_to(json!(["transact", ["write", "clone"], {"isBusy": true}]));
    assert!(
        tokio::time::timeout(Duration::from_secs(15), busily).await.expect("the clone stalled it").is_some()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_starts_the_facet_that_it_replaced_is_refused_and_saves_nothing() {
    let rig = Rig::start().await;
    let before = rig.fill(1).await;
    let life = rig.insist(json!(["processLife"])).await;
    for acts in
        ["write clone start", "delete write start", "keep write clone startKept", "write delete tryToStart"]
    {
        let call = json!(["transact", Vec::from_iter(acts.split(' ')), {}]);
        let said = rig.app.post("/", call.to_string()).await.text();
        assert!(said.contains("Get the facet after the transaction"), "{call}: {said}");
        assert_eq!(rig.state().await, before, "{call}");
    }
    assert_eq!(rig.insist(json!(["processLife"])).await, life);
    rig.cluster.process().runtimes().into_iter().for_each(|process| process.kill());
    assert_eq!(rig.state().await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_clones_from_the_facet_that_it_replaced_is_whole_or_absent() {
    let rig = Rig::start().await;
    rig.check_transaction("write clone thereAndBack", 4).await;
    rig.check_transaction("delete thereAndBack write", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_may_delete_itself_and_abort() {
    // At the first date, `deleteAll()` keeps the alarm.
    for date in ["2026-01-01", "2026-12-01"] {
        let rig = Rig::at(date).await;
        for awaits in [0, 100_000] {
            rig.fill(1).await;
            rig.try_to(json!(["destroy", awaits])).await;
            assert!(rig.state().await.values().all(|version| *version == 0), "{date}, {awaits} awaits");
            assert_eq!(rig.insist(json!(["hasAlarm"])).await, false);
        }
        let turn = Turn {
            store: "root",
            change: Change::Replace,
            version: 10,
            ending: Ending::Abort,
            is_slow: false,
        };
        rig.check(10, &[turn], false, None).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abort_in_a_later_turn_than_a_deletion_deletes_nothing() {
    let rig = Rig::at("2026-01-01").await;
    rig.try_to(json!(["emptyThenAbort"])).await;
    assert_eq!(rig.state().await["left"], 7);
    assert_eq!(rig.insist(json!(["hasAlarm"])).await, true);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_or_a_write_that_changes_nothing_is_no_lost_turn() {
    let rig = Rig::start().await;
    for way in ["read", "facet", "sibling"] {
        rig.fill(1).await;
        assert!(rig.try_to(json!(["look", way])).await.is_some(), "{way}");
        assert_eq!(rig.state().await["copy"], 0, "{way}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_never_tells_of_a_write_that_an_abort_undoes() {
    let rig = Rig::start().await;
    for _ in 0..5 {
        let before = rig.fill(1).await;
        let heard = rig.insist(json!(["listen"])).await;
        assert!(heard == "open " || heard == "", "{heard}");
        assert_eq!(rig.state().await, before);
    }
}
