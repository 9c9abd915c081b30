//! One run on its node. It passes the questions of `glue/workflows/driver.js` to the partition, says when to
//! repeat those that must wait, and ends the run once nothing else is going on in it.

use std::{collections::BTreeMap, convert::Infallible, io, pin::pin, sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::BoxFuture,
    stream::{self, FuturesUnordered},
};
use leasehold_bucket::Backoff;
use leasehold_model::{Incarnation, VersionId};
use leasehold_native::{Call, Place};
use leasehold_runtime::{Closed, Gate, RunError};
use leasehold_storage::Storage;
use leasehold_streams::Brake;
use tokio::sync::{mpsc, watch};
use tokio_util::{io::StreamReader, task::task_tracker::TaskTrackerToken};

use super::{
    Workflows,
    asks::{Act, Answer, Ask, EndRun, Ending},
    in_order::InOrder,
    partition::{Duty, Partition},
    questions::{Question, line, read_question},
    runner::{Room, SUSPECTS_WEIGHTS},
    settings::{WorkflowSettings, runnable},
    steps::StepName,
};
use crate::{
    cron::{Fence, Pace},
    service::Resource,
};

/// How long a run stays once all its steps wait, unless others need its room. Code outside steps may still be
/// working, which can't be seen.
const LINGER: Duration = Duration::from_secs(30);
/// How often a run looks at the catalog.
const TICK: Duration = Duration::from_secs(1);
/// How long `run()` may go with no step in progress and none waiting. It is the limit on other handlers.
const STEPLESS: Duration = Duration::from_secs(15 * 60);
/// A run that can't start keeps its room this long, which bounds how often that is tried.
const START_AGAIN: Duration = Duration::from_secs(5);
/// Suspects are spread over this many processes, anew each time, so that the guilty one soon fails alone.
const SUSPECTS_LANES: u64 = 8;

pub(super) struct Run {
    pub workflows: Workflows,
    pub place: Place,
    pub duty: Duty,
    pub me: Incarnation,
    pub storage: Storage,
}

/// Whether a run may begin more attempts.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Current,
    /// It ends once it has no attempt in progress, as after a deploy. Until then it begins others, which those may wait for.
    Outdated,
    /// Its node has little time left. As in a pause, only steps inside attempts begin.
    Draining,
}

impl Run {
    pub async fn go(self, room: Option<Arc<Room>>, mut news: watch::Receiver<Duty>) {
        let running = metrics::gauge!("leasehold_workflow_runs");
        running.increment(1);
        let ending = match room {
            Some(room) => tokio::select! {
                biased;
                () = news.wait_for(|duty| duty.is_stopping).map(drop) => Some(Ending::GaveWay),
                _admitted = room.admit(self.duty.crashes) => self.start(&room, &mut news).await,
            },
            None => Some(Ending::GaveWay),
        };
        if let Some(Ending::BrokeOff(cause)) = &ending {
            metrics::counter!("leasehold_workflow_runs_broken_total").increment(1);
            tracing::debug!(workflow = %self.place.key.namespace, cause, "a run broke off");
        }
        if let Some(ending) = ending {
            self.insist(EndRun(self.duty.run, ending)).await;
        }
        running.decrement(1);
    }

    /// Nobody else may touch a run that this incarnation holds, so it asks for as long as it lives.
    async fn insist<C: Call<Object = Partition>>(&self, call: C) -> Option<C::Reply> {
        let (partitions, mut backoff) = (&self.workflows.partitions, Backoff::default());
        loop {
            if let Ok(reply) = partitions.call(self.place, call.clone()).await {
                return Some(reply);
            }
            partitions.node().member.catalog().namespace(self.place.key.namespace)?;
            (!self.storage.is_deposed()).then_some(())?;
            backoff.wait(&partitions.node().env).await;
        }
    }

    fn code(&self) -> Option<(Resource, VersionId)> {
        runnable(&self.workflows.partitions.node().member.catalog(), self.place.key.namespace)
    }

    /// `None` if the partition has ended the run.
    async fn start(&self, room: &Room, news: &mut watch::Receiver<Duty>) -> Option<Ending> {
        let node = self.workflows.partitions.node();
        let (answers, mut lines) = mpsc::unbounded_channel();
        let started = async {
            node.member.check_up_to_date(|| Some(self.code()?.0.tenant.id)).await.map_err(|_| None)?;
            let (workflow, version) = self.code().ok_or(None)?;
            let settings = WorkflowSettings::of(&workflow.namespace);
            let lane = if self.duty.crashes > 0 { 1 + (node.env.random() % SUSPECTS_LANES) as u8 } else { 0 };
            let names = [("workflow", &workflow.namespace.name), ("class", &settings.class)];
            let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(names).finish();
            let body = Body::from_stream(
                stream::poll_fn(move |cx| lines.poll_recv(cx)).map(Ok::<Bytes, Infallible>),
            );
            let request =
                http::Request::post(format!("http://glue/?{query}")).body(body).map_err(|_| None)?;
            let gate = Arc::new(RunGate::new(self));
            let talk =
                self.workflows.runtimes.workflow(&workflow.tenant, version, (self.me, gate), lane, request);
            Ok((talk.await.map_err(Some)?, workflow, version, settings))
        };
        let ((response, process), workflow, version, settings) = match started.await {
            Ok(started) => started,
            Err(Some(error @ RunError::Failed(_))) => return Some(Ending::BrokeOff(error.to_string())),
            Err(_) => return self.unfit().await,
        };
        let mut reader = StreamReader::new(response.into_body().into_data_stream().map_err(io::Error::other));
        let standing = || {
            let (now, now_version) = self.code()?;
            let is_same = now_version == version && now.namespace.detail == workflow.namespace.detail;
            Some(match is_same && self.workflows.may_run(&workflow, &settings) {
                true => Standing::Current,
                false if self.workflows.runner.runs.is_closed() => Standing::Draining,
                false => Standing::Outdated,
            })
        };
        let questions = stream::unfold(&mut reader, |reader| async {
            Some((read_question(reader, &room.tenant.bytes).await, reader))
        });
        // Each step has the function's whole limit on CPU time.
        let questions = questions.inspect(|_| process.count_event());
        let ending = self.converse(&mut pin!(questions), answers, news, room, standing).await;
        // Once the answers have ended, the driver ends its response, or breaks it off as it stops the run's code.
        _ = node.env.timeout(STEPLESS, tokio::io::copy_buf(&mut reader, &mut tokio::io::sink())).await;
        let is_excused =
            process.was_ended_by_its_node() && self.duty.crashes >= SUSPECTS_WEIGHTS.len() as u32;
        drop((reader, process));
        match ending {
            // The first few evictions thin its company, as any break does. More would only bring it nearer to failing.
            Some(Ending::BrokeOff(_)) if is_excused => self.unfit().await,
            ending => ending,
        }
    }

    async fn unfit(&self) -> Option<Ending> {
        self.workflows.partitions.node().env.sleep(START_AGAIN).await;
        Some(Ending::GaveWay)
    }

    /// `standing` is `None` if the run must end at once.
    async fn converse(
        &self,
        questions: &mut (impl Stream<Item = io::Result<Question>> + Unpin),
        answers: mpsc::UnboundedSender<Bytes>,
        news: &mut watch::Receiver<Duty>,
        room: &Room,
        standing: impl Fn() -> Option<Standing>,
    ) -> Option<Ending> {
        let env = &self.workflows.partitions.node().env;
        let send = async |call: u64, question: Question| {
            let act = Act { run: self.duty.run, nonce: env.random(), ask: question.ask.clone() };
            (self.insist(act).await.unwrap_or(Answer::Over), call, question)
        };
        let stop = || {
            _ = answers.send(Bytes::from_static(b"[0,\"stop\"]\n"));
            Some(Ending::GaveWay)
        };
        let (mut calls, mut outcomes) = (FuturesUnordered::new(), InOrder::default());
        // The numbers of the questions that wait, by when to ask again, as of the news `seen`. The driver keeps the rest.
        let (mut held, mut seen) = (BTreeMap::<(u64, u64), _>::new(), self.duty.news);
        let (mut attempts, mut last_active) = (0_usize, env.now());
        let (mut answered, mut is_quiet) = (0, false);
        loop {
            let next_ms = held.first_key_value().map(|((until_ms, _), _)| *until_ms);
            let Some(is_current) = standing().map(|it| it == Standing::Current) else {
                return Some(Ending::GaveWay);
            };
            if attempts > 0 || !calls.is_empty() {
                last_active = env.now();
            } else {
                let idle = env.now() - last_active;
                match next_ms {
                    _ if !is_current => return Some(Ending::GaveWay),
                    Some(until_ms)
                        if is_quiet && (idle >= LINGER || room.is_crowded() || self.duty.crashes > 0) =>
                    {
                        return Some(Ending::Rested { until_ms, news: seen });
                    }
                    _ if idle >= STEPLESS => {
                        return Some(Ending::BrokeOff("it took no step for 15 minutes".into()));
                    }
                    _ => {}
                }
            }
            let pause =
                next_ms.map_or(TICK, |ms| TICK.min(Duration::from_millis(ms.saturating_sub(env.wall_ms()))));
            let (mut latest, mut to_hold) = (seen, None);
            tokio::select! {
                biased;
                heard = news.changed() => match heard.ok().map(|()| *news.borrow_and_update())? {
                    Duty { is_stopping: true, .. } => return stop(),
                    duty => latest = duty.news,
                },
                Some((answer, call, question)) = calls.next() => {
                    outcomes.answered(call);
                    let (answer, question): (Answer, Question) = (answer, question);
                    last_active = env.now();
                    match (&answer, &question.ask) {
                        (Answer::Over, _) => return None,
                        (Answer::Stop, _) => return stop(),
                        (Answer::Attempt(_), _) => attempts += 1,
                        (Answer::Ended(_) | Answer::Saved, Ask::End { .. }) => attempts = attempts.saturating_sub(1),
                        _ => {}
                    }
                    if let Answer::Pending { until_ms, news } = answer {
                        latest = news;
                        let until_ms = if news < seen { 0 } else { until_ms.unwrap_or(u64::MAX) };
                        to_hold = Some((until_ms, question.number));
                    } else {
                        (answered, is_quiet) = (answered + 1, false);
                        let line = line(question.number, &answer, question.memory);
                        match answer {
                            Answer::Ended(outcome) => outcomes.push(call, outcome.order, line),
                            _ => _ = answers.send(line),
                        }
                    }
                    std::iter::from_fn(|| outcomes.pop()).for_each(|line| _ = answers.send(line));
                }
                Some(question) = questions.next() => match question {
                    Ok(Question { ask: Ask::Unfit, .. }) => return self.unfit().await,
                    Ok(Question { ask: Ask::Quiet(heard), .. }) => is_quiet = heard == answered,
                    Ok(Question { ask: Ask::Begin { step, .. }, number, .. }) if !may_begin(standing(), &step, attempts) => {
                        (is_quiet, to_hold) = (false, Some((env.wall_ms() + TICK.as_millis() as u64, number)));
                    }
                    Ok(question) => {
                        is_quiet = false;
                        calls.push(send(outcomes.sent(), question));
                    }
                    Err(_) => {
                        // The results that it has sent are still saved.
                        calls.count().await;
                        return Some(Ending::BrokeOff("its process ended, as for a limit on memory or CPU time".into()));
                    }
                },
                () = env.sleep(pause) => {}
            }
            if let Some(waiting) = to_hold {
                let Ok(place) = room.tenant.waits.clone().try_acquire_owned() else {
                    return Some(Ending::BrokeOff("too many of the account's steps wait at once".into()));
                };
                held.insert(waiting, place);
            }
            let due_ms = if latest > seen { u64::MAX } else { env.wall_ms() };
            seen = seen.max(latest);
            for ((_, number), place) in held.extract_if(..=(due_ms, u64::MAX), |_, _| true) {
                (answered, is_quiet, last_active) = (answered + 1, false, env.now());
                _ = answers.send(line(number, "again", place));
            }
        }
    }
}

fn may_begin(standing: Option<Standing>, step: &StepName, attempts: usize) -> bool {
    standing.is_some_and(|standing| match standing {
        Standing::Current => true,
        Standing::Outdated => attempts > 0,
        Standing::Draining => attempts > 0 && step.outer_key().is_some(),
    })
}

/// The fence of a cron run that is never marked as slow. A run acts only on answers that are saved, so under a
/// lease its output need not wait for the node's other commits.
struct RunGate {
    fence: Fence,
    storage: Storage,
    _brisk: TaskTrackerToken,
}

impl RunGate {
    fn new(run: &Run) -> Self {
        let (pace, env) = (Pace::default(), run.workflows.partitions.node().env.clone());
        let (_brisk, storage) = (pace.brisk_runs.token(), run.storage.clone());
        Self { fence: Fence::new(env, run.me, storage.clone(), Arc::default(), pace.into()), storage, _brisk }
    }
}

impl Gate for RunGate {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        if self.storage.is_leased() { futures::future::ok(()).boxed() } else { self.fence.pass() }
    }

    fn brake(&self) -> Option<Arc<dyn Brake>> {
        self.fence.brake()
    }
}
