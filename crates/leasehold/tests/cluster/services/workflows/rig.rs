//! A fleet with one workflow, whose `run()` the test writes.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use axum::{Json, Router, routing::post};
use leasehold_testbed::{Fleet, Reply, Script, eventually, reqwest::Method};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

pub struct Flow {
    pub fleet: Fleet,
    server: String,
    heard: Arc<Mutex<Vec<String>>>,
    is_open: Arc<AtomicBool>,
}

impl Flow {
    pub async fn start(nodes: usize, run: &str) -> Self {
        Self::on(Fleet::start(1, nodes).await, run).await
    }

    pub async fn on(fleet: Fleet, run: &str) -> Self {
        let listener = TcpListener::bind((fleet.outside, 0)).await.unwrap();
        let server = format!("http://{}", listener.local_addr().unwrap());
        let flow = Self { fleet, server, heard: Arc::default(), is_open: Arc::default() };
        let (heard, is_open) = (flow.heard.clone(), flow.is_open.clone());
        let hear = async move |what: String| {
            heard.lock().push(what);
            Json(is_open.load(Relaxed))
        };
        tokio::spawn(axum::serve(listener, Router::new().route("/", post(hear))).into_future());
        flow.fleet.deploy(flow.script(run)).await;
        flow
    }

    /// `run` is the body of an async function, which has what `rig.js` gives it.
    pub fn script(&self, run: &str) -> Script {
        let (rig, given) = (include_str!("rig.js"), "{ step, tell, untilOpen, payload, id, env, ctx, once }");
        Script::new("flow", &format!("{rig} globalThis.flow = async ({given}) => {{ {run} }};"))
            .var("SERVER", &self.server)
            .binding(
                json!({"type": "workflow", "name": "FLOW", "workflow_name": "flow", "class_name": "Flow"}),
            )
            .object("TELLER", "Teller")
    }

    pub async fn deploy(&self, run: &str) {
        self.fleet.deploy(self.script(run).set("migrations", Value::Null)).await;
    }

    /// Calls a method of an instance, or with no id, of the binding.
    pub async fn try_to(&self, id: &str, verb: &str, argument: Value) -> Result<Value, String> {
        let request = self.fleet.app("flow").request(Method::POST, "/");
        serde_json::from_value(Reply::to(request.json(&json!([id, verb, argument]))).await.ok().json())
            .unwrap()
    }

    pub async fn call(&self, id: &str, verb: &str, argument: Value) -> Value {
        self.try_to(id, verb, argument).await.unwrap()
    }

    pub async fn create(&self, id: &str) {
        self.call("", "create", json!({"id": id})).await;
    }

    pub async fn send(&self, id: &str, event: &str) {
        self.call(id, "sendEvent", json!({"type": event, "payload": true})).await;
    }

    pub async fn until(&self, id: &str, states: &[&str]) -> Value {
        eventually(&format!("{id} is one of {states:?}"), async || {
            let status = self.try_to(id, "status", Value::Null).await.ok()?;
            states.contains(&status["status"].as_str()?).then_some(status)
        })
        .await
    }

    pub async fn ended(&self, id: &str) -> Value {
        self.until(id, &["complete", "errored", "terminated"]).await
    }

    pub async fn output(&self, id: &str) -> Value {
        let mut ended = self.ended(id).await;
        assert_eq!(ended["status"], "complete", "{ended}");
        ended["output"].take()
    }

    /// Runs the instance again from its step `last`, which replays the steps before that.
    pub async fn replay(&self, id: &str) {
        self.call(id, "restart", json!({"from": {"name": "last"}})).await;
    }

    pub fn open(&self) {
        self.is_open.store(true, Relaxed);
    }

    pub fn count(&self, what: &str) -> usize {
        self.heard.lock().iter().filter(|said| *said == what).count()
    }

    pub async fn hears(&self, what: &str, times: usize) {
        eventually(&format!("{what} is heard"), async || (self.count(what) >= times).then_some(())).await;
    }

    /// What it has told, with repeats in a row left out.
    pub fn story(&self) -> Vec<String> {
        let mut heard = self.heard.lock().clone();
        heard.dedup();
        heard
    }

    /// The index of the node that has a run.
    pub async fn runner(&self) -> usize {
        let runs = self.fleet.nodes.iter().map(|node| self.fleet.metric(node, "leasehold_workflow_runs"));
        futures::future::join_all(runs).await.iter().position(|runs| *runs > 0.0).unwrap()
    }
}
