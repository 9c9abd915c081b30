//! Keeps a leader from acting on a state that is older than the nodes' files, as when the control bucket is put back to a copy.
//!
//! By such a map a shard that has moved is still with its old owner, whose log no longer names it, so it would be served
//! empty or old. A leader therefore doubts its state until an owner that it has inherited renews its lease, or until it has
//! surveyed the buckets for [traces](leasehold_storage::Trace). Meanwhile it assigns nothing, settles nobody and doesn't sweep.
//!
//! If the traces are ahead of the map, it follows them: it records the owners and estates that it had missed, and the
//! usual settlings do the rest. The buckets that it knows mention those that it has missed. It passes over the traces of
//! [another line](super::descent).

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use leasehold_bucket::BucketUrl;
use leasehold_control::{
    Behind, EXPIRY, Node, Span, Standing,
    state::{Change, Map},
    survey::Survey,
    timing::SUSPICION,
};
use leasehold_model::{Address, Incarnation, ShardId, Tick};
use leasehold_storage::{Descents, Stage, Trace, Traces};

use super::{Effect, Leader};

#[derive(Clone, Copy, PartialEq)]
enum Reading {
    Running,
    /// It goes on, but the bucket doesn't answer.
    Stuck,
    Done,
}

pub(super) struct Doubt {
    /// The map as it was inherited, with the traces that have been followed.
    known: Map,
    /// Until then, nodes that are alive may spare the leader its surveys.
    surveys_from: Tick,
    surveys: BTreeMap<Option<BucketUrl>, Reading>,
    /// The nodes that have joined or renewed in this term. Their files can show nothing that this leader has missed.
    heard: BTreeSet<Incarnation>,
    has_heard_an_owner: bool,
    /// Shards are being served by this state, or may be from now on.
    has_gone_on: bool,
    ahead: Traces,
    /// Those of the owners in the surveys so far.
    descents: Descents,
    /// Some bucket shows that there was a later map. Shards may have gone to one that is yet to be read.
    is_outdated: bool,
    /// Expired nodes whose settling waits.
    unsettled: BTreeSet<Incarnation>,
    /// What the last sweep said of files that were passed over.
    passed_over: Option<String>,
}

impl Doubt {
    fn is_done(&self, bucket: &Option<BucketUrl>) -> bool {
        self.surveys.get(bucket) == Some(&Reading::Done)
    }
}

fn buckets_of(map: &Map) -> impl Iterator<Item = Option<BucketUrl>> {
    map.log_buckets.iter().cloned().map(Some).chain([None])
}

impl Leader {
    /// Comes before any other event.
    pub fn doubting(mut self) -> Self {
        let map = &self.state.map;
        let has_owners = map.live_nodes().any(|node| map.runs_of(node.incarnation).next().is_some());
        let (surveys, heard, ahead, descents, unsettled) = Default::default();
        self.doubt = Some(Doubt {
            known: map.clone(),
            surveys_from: if has_owners { self.started + SUSPICION } else { self.started },
            surveys,
            heard,
            has_heard_an_owner: false,
            has_gone_on: false,
            is_outdated: false,
            ahead,
            descents,
            unsettled,
            passed_over: None,
        });
        for effect in mem::take(&mut self.effects) {
            let Effect::Settle { node, .. } = effect else { unreachable!("a new leader only settles") };
            self.settle(node);
        }
        self
    }

    /// Whether shards may be assigned and files deleted. A bucket that is down holds up neither, unless the state is
    /// behind, or seems to be.
    pub fn trusts_state(&self) -> bool {
        let Some(doubt) = &self.doubt else { return true };
        let is_over = |bucket| {
            doubt.surveys.get(&bucket).is_some_and(|survey| {
                *survey == Reading::Done || (*survey == Reading::Stuck && !doubt.is_outdated)
            })
        };
        doubt.ahead.0.is_empty() && (doubt.has_gone_on || buckets_of(&self.state.map).all(is_over))
    }

    pub fn unsurveyed(&self) -> Vec<Option<BucketUrl>> {
        let is_open = |bucket: &_| self.doubt.as_ref().is_some_and(|doubt| !doubt.is_done(bucket));
        buckets_of(&self.state.map).filter(is_open).collect()
    }

    /// The nodes that can read a bucket for this leader.
    pub fn surveyors_of(&self, now: Tick, bucket: &Option<BucketUrl>) -> Vec<Address> {
        let there = self.state.map.live_nodes().filter(|node| node.log_bucket == *bucket);
        there
            .filter(|node| self.leases[&node.incarnation].is_responsive(now))
            .map(|it| it.address.clone())
            .collect()
    }

    pub(super) fn go_on(&mut self) {
        self.doubt.iter_mut().for_each(|doubt| doubt.has_gone_on = true);
    }

    /// A node that had outlived a later state than this one would be ahead of its leader, which would have stopped.
    pub(super) fn note_heard(&mut self, node: Incarnation) {
        let Some(doubt) = &mut self.doubt else { return };
        if doubt.heard.insert(node) && doubt.known.runs_of(node).next().is_some() {
            doubt.has_heard_an_owner = true;
            doubt.has_gone_on |= doubt.ahead.0.is_empty();
        }
    }

    /// Returns whether an expired node's settling is put off.
    pub(super) fn puts_off_settling(&mut self, node: Incarnation) -> bool {
        let (is_trusted, bucket) = (self.trusts_state(), &self.state.map.nodes[&node].log_bucket);
        let Some(doubt) = self.doubt.as_mut().filter(|doubt| !doubt.heard.contains(&node)) else {
            return false;
        };
        let waits = !is_trusted || !doubt.is_done(bucket);
        doubt.unsettled.extend(waits.then_some(node));
        waits
    }

    pub(super) fn resolve_doubt(&mut self, now: Tick) {
        let Some(doubt) = &mut self.doubt else { return };
        for bucket in Vec::from_iter(buckets_of(&self.state.map).filter(|bucket| !doubt.is_done(bucket))) {
            let mut inherited =
                doubt.known.nodes.values().filter(|node| node.log_bucket == bucket).peekable();
            let is_vouched_for = doubt.has_heard_an_owner
                && doubt.has_gone_on
                && (inherited.peek().is_none()
                    || inherited.any(|node| doubt.heard.contains(&node.incarnation)));
            if is_vouched_for {
                doubt.surveys.insert(bucket.clone(), Reading::Done);
            } else if now >= doubt.surveys_from && !doubt.surveys.contains_key(&bucket) {
                doubt.surveys.insert(bucket.clone(), Reading::Running);
                self.effects.push(Effect::Survey(bucket.clone()));
            }
        }
        // The owners that were missed may hold leases, and nodes that join meanwhile may name more buckets.
        if now >= self.started + EXPIRY && buckets_of(&self.state.map).all(|bucket| doubt.is_done(&bucket)) {
            let ahead = mem::take(&mut doubt.ahead);
            self.follow(ahead);
        }
        let unsettled = self.doubt.as_mut().map(|doubt| mem::take(&mut doubt.unsettled));
        unsettled.into_iter().flatten().for_each(|node| self.settle(node));
    }

    /// Returns whether that is news.
    pub fn survey_is_stuck(&mut self, bucket: &Option<BucketUrl>) -> bool {
        let survey = self.doubt.as_mut().and_then(|doubt| doubt.surveys.get_mut(bucket));
        survey.filter(|survey| **survey == Reading::Running).map(|it| *it = Reading::Stuck).is_some()
    }

    /// Returns the traces that come too late, since their shards have been given out again, in this term or an earlier one.
    pub fn surveyed(&mut self, now: Tick, bucket: Option<BucketUrl>, survey: &Survey) -> Vec<Trace> {
        survey.mentioned.iter().for_each(|url| self.learn_of(url, bucket.is_some()));
        let (map, traces) = (self.state.map.clone(), survey.traces());
        let Some(doubt) = self.doubt.as_mut().filter(|doubt| !doubt.is_done(&bucket)) else {
            return Vec::new();
        };
        doubt.is_outdated |= survey.swept_by > doubt.known.version;
        doubt.surveys.insert(bucket, Reading::Done);
        doubt.descents.extend(survey.descents.clone());
        let (mut late, mut unreported) = (BTreeSet::new(), Vec::new());
        for (shard, trace) in traces.filter(|(_, trace)| !doubt.heard.contains(&trace.owner())) {
            let (known, present) = (doubt.known.tenure(shard), map.tenure(shard));
            if !trace.is_ahead_of(known) {
                let ends_it = (Some(trace.owner()), trace.epoch) == (present.owner, present.epoch);
                unreported.extend((ends_it && trace.stage == Stage::Left).then_some((shard, trace)));
            } else if present.epoch == known.epoch
                && self.ancestors.allow(&doubt.known, shard, &trace, survey)
            {
                doubt.ahead.note(shard, trace);
            } else {
                late.insert(trace);
            }
        }
        let ahead = if doubt.has_gone_on { mem::take(&mut doubt.ahead) } else { Traces::default() };
        self.fall_back_on(unreported);
        self.follow(ahead);
        self.resolve_doubt(now);
        self.assign_vacant(now);
        Vec::from_iter(late)
    }

    /// For a bucket in which some came too late: those of a later reading that the next leader would follow.
    pub fn still_ahead(&self, survey: &Survey) -> Vec<Trace> {
        let Some(doubt) = &self.doubt else { return Vec::new() };
        let is_ahead = |(shard, trace): &(ShardId, Trace)| {
            !doubt.heard.contains(&trace.owner()) && trace.is_ahead_of(self.state.map.tenure(*shard))
        };
        Vec::from_iter(BTreeSet::from_iter(survey.traces().filter(is_ahead).map(|(_, trace)| trace)))
    }

    /// The control bucket mentions a log bucket before a node there joins, and the others do only after that.
    fn learn_of(&mut self, url: &BucketUrl, was_in_use: bool) {
        if !self.state.map.log_buckets.contains(url) {
            self.doubt.iter_mut().for_each(|doubt| doubt.is_outdated |= was_in_use);
            let nobody = Incarnation([0; 8]);
            self.recover(Change::Join(self.stand_in(nobody, Some(url.clone()))));
            self.recover(Change::Depart(nobody));
        }
    }

    /// The map may be from just before the leader heard of these estates, and their owners may then have let go of the shards.
    fn fall_back_on(&mut self, estates: Vec<(ShardId, Trace)>) {
        let map = self.state.map.clone();
        let new = estates.into_iter().filter(|(shard, trace)| map.sources.get(*shard) != trace.source());
        for (span, (trace, holding)) in
            Span::gather_by(new.map(|(shard, it)| (shard, (it, map.holdings.get(shard)))))
        {
            self.record(Change::Vacate(span, trace.source()));
            self.record(self.reinstatement(span, trace.owner(), trace.epoch));
            if holding.leaving {
                self.record(Change::Recall(span, holding.heir));
            }
        }
    }

    /// Records the changes that the state has lost, as far as they say where shards are.
    fn follow(&mut self, ahead: Traces) {
        if ahead.0.is_empty() {
            return;
        }
        tracing::warn!(
            shards = ahead.0.len(),
            "the control bucket is older than the nodes' files; following those to the shards that have moved"
        );
        let runs = Span::gather_by(ahead.0);
        let owners = BTreeSet::from_iter(runs.iter().map(|(_, trace)| trace.owner()));
        let descent_of = |owner| self.doubt.as_ref()?.descents.get(owner).cloned();
        let descents = Vec::from_iter(owners.iter().filter_map(descent_of));
        self.descend_from(descents.iter());
        for (span, trace) in &runs {
            let (group, owner) = (span.group(), trace.owner());
            if !self.state.map.homes.contains_key(&group) {
                // With no home it is given no tenant.
                self.recover(Change::Open(group, String::new()));
            }
            if trace.stage == Stage::Left {
                self.recover(self.reinstatement(*span, owner, trace.epoch));
                self.recover(Change::Vacate(*span, trace.source()));
                continue;
            }
            if !self.state.map.nodes.contains_key(&owner) {
                self.recover(Change::Join(self.missed_node(trace, &runs)));
                self.doubt.iter_mut().for_each(|doubt| _ = doubt.unsettled.insert(owner));
            }
            self.recover(Change::Vacate(*span, trace.source()));
            self.recover(self.reinstatement(*span, owner, trace.epoch));
        }
        self.schedule.hurry();
    }

    fn recover(&mut self, change: Change) {
        self.doubt.iter_mut().for_each(|doubt| doubt.known.apply(&change));
        self.record(change);
    }

    /// Stands for an owner that the map doesn't have, until its log is settled.
    fn missed_node(&self, trace: &Trace, runs: &[(Span, Trace)]) -> Node {
        let groups =
            || runs.iter().filter(|(_, it)| it.owner() == trace.owner()).map(|(span, _)| span.group());
        let jurisdictions = BTreeSet::from_iter(groups().filter_map(|group| group.jurisdiction()));
        let region = groups().filter_map(|group| self.state.map.homes.get(&group)).max().cloned();
        Node {
            region: region.unwrap_or_default(),
            jurisdictions: Vec::from_iter(jurisdictions),
            ..self.stand_in(trace.owner(), trace.bucket())
        }
    }

    fn stand_in(&self, incarnation: Incarnation, log_bucket: Option<BucketUrl>) -> Node {
        Node {
            incarnation,
            name: incarnation.to_string(),
            address: "".into(),
            region: String::new(),
            jurisdictions: Vec::new(),
            log_bucket,
            release: String::new(),
            reads: self.state.map.format(),
            knows_scribes: true,
            follows: false,
            standing: Standing::Expired,
        }
    }

    pub fn note_passed_over(&mut self, file: Option<String>) {
        self.doubt.iter_mut().for_each(|doubt| doubt.passed_over.clone_from(&file));
    }

    pub(super) fn behind(&self) -> Option<Behind> {
        let doubt = self.doubt.as_ref()?;
        match doubt.ahead.0.is_empty() && (!doubt.is_outdated || self.trusts_state()) {
            true => doubt.passed_over.clone().map(Behind::PassedOver),
            false => Some(Behind::Awaiting(self.unsurveyed().into_iter().flatten().collect())),
        }
    }
}
