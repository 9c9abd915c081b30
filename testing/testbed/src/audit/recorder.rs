//! Runs `record.js`, and gives it orders: one line of JSON in, and one out when it is carried out.

use std::process::{Command, Stdio};

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdin, ChildStdout};
use tokio::sync::Mutex;

use crate::{Process, Signal};

pub struct Recorder(Mutex<Running>);

struct Running {
    child: Child,
    orders: ChildStdin,
    output: Lines<BufReader<ChildStdout>>,
}

impl Recorder {
    pub fn start(command: Command) -> Self {
        let mut command = tokio::process::Command::from(command);
        command.arg("--orders").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = command.spawn().expect("starting the recorder");
        let (orders, output) = child.stdin.take().zip(child.stdout.take()).expect("its pipes");
        Self(Mutex::new(Running { child, orders, output: BufReader::new(output).lines() }))
    }

    pub async fn ready(&self) {
        assert_eq!(self.0.lock().await.line().await, "Recording");
    }

    pub async fn order(&self, order: &str, argument: Value) -> Value {
        let mut running = self.0.lock().await;
        let line = format!("{}\n", json!([order, argument]));
        running.orders.write_all(line.as_bytes()).await.expect("the recorder has ended");
        serde_json::from_str::<Value>(&running.line().await).expect("an answer")["result"].take()
    }

    /// The names of the nodes that own the objects which it follows.
    pub async fn holders(&self) -> Vec<String> {
        let names: Vec<Option<String>> =
            serde_json::from_value(self.order("holders", Value::Null).await).expect("names");
        names.into_iter().flatten().collect()
    }

    /// Ends the load, and waits until the final state has been read.
    pub async fn finish(&self) {
        let child = &mut self.0.lock().await.child;
        Process::with_pid(child.id().expect("the recorder runs")).signal(Signal::USR2);
        assert!(child.wait().await.is_ok_and(|status| status.success()), "the recorder failed");
    }
}

impl Running {
    async fn line(&mut self) -> String {
        self.output.next_line().await.ok().flatten().expect("the recorder has ended")
    }
}
