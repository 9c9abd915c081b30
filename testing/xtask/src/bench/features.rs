//! WebSockets, alarms, large rows, cold objects, assets, deploys and large bodies, small and large.
//!
//! Contents are new random bytes each time, and every answer is compared with what was sent.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use futures::{SinkExt, StreamExt, TryStreamExt, future::try_join_all, stream};
use leasehold_check::Script;
use leasehold_testbed::{App, Reply, WebSocket, reqwest::Method, tungstenite::Message};
use rand::distr::{Alphanumeric, SampleString};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tokio::time::{sleep, sleep_until, timeout};

use super::rig::{Contender, Rig};
use super::table::{Figure, median};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
/// Requests in flight, where a measure has many.
const CLIENTS: usize = 48;
/// By then Leasehold has dropped a small idle object's files, and must fetch it from the bucket.
const COLD_AFTER: Duration = Duration::from_secs(65);
const PATIENCE: Duration = Duration::from_secs(60);

struct Session {
    rig: Rig,
    apps: Vec<App>,
    figures: Vec<Figure>,
}

/// Objects that were written and then left alone.
struct Sleepers {
    tag: &'static str,
    /// The last row of each.
    rows: Vec<(String, Vec<u8>)>,
}

fn random(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// Text that compresses about as well as code does.
fn prose(length: usize) -> String {
    let word = || Alphanumeric.sample_string(&mut rand::rng(), rand::random_range(2..12)) + " ";
    let words: Vec<_> = std::iter::repeat_with(word).take(300).collect();
    let mut text = String::new();
    while text.len() < length {
        text += &words[rand::random_range(0..words.len()) * rand::random_range(0..words.len()) / words.len()];
    }
    text
}

fn milliseconds(since: Instant) -> f64 {
    since.elapsed().as_secs_f64() * 1000.0
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Does `count` things, `at_once` at a time, and gives how many milliseconds each took.
async fn each(count: usize, at_once: usize, work: impl AsyncFn(usize) -> Result<()>) -> Result<Vec<f64>> {
    let timed = async |index| {
        let start = Instant::now();
        work(index).await.map(|()| milliseconds(start))
    };
    stream::iter(0..count).map(timed).buffer_unordered(at_once).try_collect().await
}

impl Session {
    fn app(&self, turn: usize) -> &App {
        &self.apps[turn % self.apps.len()]
    }

    /// After a pause, since the peer may be closing an idle connection just as it is used again.
    fn reconnect(&mut self) {
        let app = |address: &_| App::new("features.dev.localhost", vec![*address]);
        self.apps = self.rig.addresses.iter().map(app).collect();
    }

    async fn ask(&self, turn: usize, path: &str, body: Option<Vec<u8>>) -> Result<Vec<u8>> {
        let request = match body {
            Some(body) => self.app(turn).request(Method::POST, path).body(body),
            None => self.app(turn).request(Method::GET, path),
        };
        let reply = Reply::try_to(request).await?;
        ensure!(reply.status.is_success(), "{path} gave {}: {}", reply.status, reply.text());
        Ok(reply.body)
    }

    async fn expect(&self, turn: usize, path: &str, body: Option<Vec<u8>>, expected: &[u8]) -> Result<()> {
        ensure!(self.ask(turn, path, body).await? == expected, "{path} was wrong, so no figures");
        Ok(())
    }

    fn record_median(&mut self, row: String, values: Vec<f64>) {
        self.figures.push((row, median(&values).unwrap_or(f64::NAN)));
    }

    fn record_rate(&mut self, row: String, count: usize, start: Instant) {
        self.figures.push((row, count as f64 / start.elapsed().as_secs_f64()));
    }

    async fn fan_out(&mut self, count: usize) -> Result<()> {
        let (path, start) = (format!("/room{count}/join"), Instant::now());
        let joins = stream::iter(0..count).map(|turn| self.app(turn).websocket(&path));
        let mut sockets: Vec<_> = joins.buffer_unordered(CLIENTS).collect().await;
        if count > CLIENTS {
            self.record_rate(format!("sockets joining a room of {count}, /s"), count, start);
        }
        let mut times = Vec::new();
        for turn in 0..30 {
            let (message, start) = (Message::text(prose(100)), Instant::now());
            sockets[turn % count].send(message.clone()).await?;
            let hear = async |socket: &mut WebSocket| {
                ensure!(socket.next().await.context("a socket closed")?? == message, "a message was wrong");
                Ok(())
            };
            timeout(PATIENCE, try_join_all(sockets.iter_mut().map(hear))).await??;
            times.push(milliseconds(start));
        }
        self.record_median(format!("a saved message reaches {count} sockets, ms"), times);
        Ok(())
    }

    /// All are due at the same moment.
    async fn alarms(&mut self, count: usize) -> Result<()> {
        let path = |index: usize, method: &str| format!("/alarm{count}-{index}/{method}");
        self.reconnect();
        let due_ms = now_ms() + 500 + 6 * count as u64;
        let arm = format!("arm/{due_ms}");
        each(count, CLIENTS, async |index| self.ask(index, &path(index, &arm), None).await.map(drop)).await?;
        let early_ms = due_ms.checked_sub(now_ms()).context("setting the alarms took too long")?;
        // A request would wake the object, so none is made until they should all have run.
        sleep(Duration::from_millis(early_ms + 1000 + 2 * count as u64)).await;
        self.reconnect();
        let lateness = async |index| {
            let rang: Vec<u64> = serde_json::from_slice(&self.ask(index, &path(index, "rang"), None).await?)?;
            ensure!(rang.len() == 1 && rang[0] >= due_ms, "an alarm for {due_ms} ran at {rang:?}");
            Ok(rang[0] - due_ms)
        };
        let late: Vec<_> =
            stream::iter(0..count).map(lateness).buffer_unordered(CLIENTS).try_collect().await?;
        let latest = late.into_iter().max().unwrap_or_default();
        self.figures.push((format!("the last of {count} alarms is late by, ms"), latest as f64));
        Ok(())
    }

    async fn rows(&mut self, tag: &str, bytes: usize) -> Result<()> {
        let rows: Vec<_> = (0..40).map(|_| random(bytes)).collect();
        let path = |method, id: usize| format!("/rows{tag}/{method}/{id}");
        let put = async |id: usize| self.ask(id, &path("put", id), Some(rows[id].clone())).await.map(drop);
        let writes = each(rows.len(), 1, put).await?;
        let reads =
            each(rows.len(), 1, async |id| self.expect(id + 1, &path("get", id), None, &rows[id]).await)
                .await?;
        self.record_median(format!("write a row of {tag}, ms"), writes);
        self.record_median(format!("read a row of {tag}, ms"), reads);
        Ok(())
    }

    async fn put_to_sleep(
        &self,
        tag: &'static str,
        objects: usize,
        rows: usize,
        bytes: usize,
    ) -> Result<Sleepers> {
        let mut sleepers = Sleepers { tag, rows: Vec::new() };
        for object in 0..objects {
            for id in 1..=rows {
                let row = random(bytes);
                self.ask(object, &format!("/cold{tag}-{object}/put/{id}"), Some(row.clone())).await?;
                sleepers.rows.extend((id == rows).then(|| (format!("/cold{tag}-{object}/get/{id}"), row)));
            }
        }
        Ok(sleepers)
    }

    async fn wake(&mut self, Sleepers { tag, rows }: Sleepers) -> Result<()> {
        let times =
            each(rows.len(), 1, async |turn| self.expect(turn, &rows[turn].0, None, &rows[turn].1).await)
                .await?;
        self.record_median(format!("read an object of {tag} after a minute idle, ms"), times);
        Ok(())
    }

    async fn assets(&mut self, tag: &str, files: &[(String, String)], count: usize) -> Result<()> {
        let get = async |turn: usize| {
            let (path, text) = &files[turn / self.apps.len() % files.len()];
            self.expect(turn, path, None, text.as_bytes()).await
        };
        let first = each(files.len() * self.apps.len(), 1, &get).await?;
        let start = Instant::now();
        each(count, CLIENTS, &get).await?;
        self.record_rate(format!("assets of {tag}, /s"), count, start);
        self.record_median(format!("a node's first asset of {tag}, ms"), first);
        Ok(())
    }

    /// Timed until every node has answered with the new code. The peer deploys by restarting.
    async fn deploys(&mut self, tag: &str, bytes: usize) -> Result<()> {
        if self.rig.fleet.nodes.is_empty() {
            return Ok(());
        }
        let (account, client) = (self.rig.fleet.account().await, leasehold_testbed::client());
        let script = |_| {
            let mark = prose(20);
            let functions: String = (0..bytes / 100)
                .map(|n| format!("function f{n}() {{ return '{}' }}\n", &mark.repeat(4)[..70]))
                .collect();
            (
                Script::new(
                    "deployed",
                    &format!("{functions}export default {{ fetch: () => new Response('{mark}') }}"),
                ),
                mark,
            )
        };
        let (scripts, app): (Vec<_>, _) = ((0..7).map(script).collect(), self.rig.fleet.app("deployed"));
        let deploy = async |turn: usize| {
            account.upload(&client, &scripts[turn].0).await?;
            let answers = futures::future::join_all(
                (0..self.apps.len()).map(async |node| app.via(node).get("/").await),
            )
            .await;
            ensure!(answers.iter().all(|answer| answer.text() == scripts[turn].1), "old code answered");
            Ok(())
        };
        let times = each(scripts.len(), 1, deploy).await?;
        self.record_median(format!("deploy {tag} of code and serve it everywhere, ms"), times);
        Ok(())
    }

    async fn bodies(&mut self, tag: &str, bytes: usize, count: usize) -> Result<()> {
        let body = random(bytes);
        for (through, path) in [("a function", "/mirror"), ("an object", "/looking-glass/mirror")] {
            let times =
                each(count, 1, async |turn| self.expect(turn, path, Some(body.clone()), &body).await).await?;
            self.record_median(format!("echo {tag} through {through}, ms"), times);
        }
        Ok(())
    }
}

pub async fn each_feature(contender: &Contender) -> Result<Vec<Figure>> {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    let files = |name: &str, count, bytes| -> Vec<_> {
        (0..count).map(|n| (format!("/{name}{n}.js"), prose(bytes))).collect()
    };
    let (small, large) = (files("small", 100, 2 * KIB), files("large", 4, 2 * MIB));
    let mut script =
        Script::new("features", include_str!("../../workloads/features.js")).object("THINGS", "Thing");
    for (path, text) in small.iter().chain(&large) {
        script = script.module(&format!("public{path}"), text);
    }
    let resources = [("assets".into(), json!({"directory": "public"}))].into_iter().collect();
    let rig = contender.start_with(script, resources, None).await?;
    let mut session = Session { rig, apps: Vec::new(), figures: Vec::new() };
    session.reconnect();

    let sleepers =
        [session.put_to_sleep("1KiB", 60, 1, KIB).await?, session.put_to_sleep("20MiB", 5, 20, MIB).await?];
    let cold_at = tokio::time::Instant::now() + COLD_AFTER;
    session.rows("1KiB", KIB).await?;
    session.rows("1MiB", MIB).await?;
    session.bodies("1MiB", MIB, 30).await?;
    session.bodies("95MiB", 95 * MIB, 3).await?;
    session.assets("2KiB", &small, 50_000).await?;
    session.assets("2MiB", &large, 1000).await?;
    session.deploys("1KiB", KIB).await?;
    session.deploys("5MiB", 5 * MIB).await?;
    session.fan_out(10).await?;
    session.fan_out(3000).await?;
    session.alarms(1).await?;
    session.alarms(2000).await?;
    sleep_until(cold_at).await;
    session.reconnect();
    for sleepers in sleepers {
        session.wake(sleepers).await?;
    }
    Ok(session.figures)
}
