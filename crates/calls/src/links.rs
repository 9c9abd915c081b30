//! The connections that a node opens: one to each process and each peer that it calls. They are
//! made on first use and forgotten when they end.

use std::sync::Arc;

use foldhash::HashMap;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use leasehold_model::{Address, version::Version};
use leasehold_peer::Peers;
use leasehold_runtime::ProcessId;
use parking_lot::Mutex;

use crate::{CallsNode, backlog::Backlogs, passing::StubTranslator, switch::Switch, trunk::Trunk};

#[derive(Default)]
pub struct Switches(Mutex<HashMap<ProcessId, Arc<Switch>>>);

impl Switches {
    /// The switch can be dialled at once. Its lines fail if the process turns out to be gone.
    pub fn to(&self, node: &Arc<CallsNode>, process: ProcessId, version: &Arc<Version>) -> Arc<Switch> {
        let connect = || {
            let switch =
                Switch::for_callee(StubTranslator { node: node.clone(), process, version: version.clone() });
            let (node, serving) = (node.clone(), switch.clone());
            leasehold_tasks::spawn(async move {
                match node.runtimes.connect_debug_port(process).await {
                    Ok((stream, port)) => serving.serve_callee(stream, port).await,
                    Err(_) => serving.disconnect(),
                }
                node.switches.0.lock().remove(&process);
            });
            switch
        };
        self.0.lock().entry(process).or_insert_with(connect).clone()
    }
}

type Dialling = Shared<BoxFuture<'static, Option<Arc<Trunk>>>>;

pub struct Trunks {
    peers: Peers,
    backlogs: Arc<Backlogs>,
    dialled: Arc<Mutex<HashMap<Address, Dialling>>>,
}

impl Trunks {
    pub fn new(peers: Peers, backlogs: Arc<Backlogs>) -> Self {
        Self { peers, backlogs, dialled: Arc::default() }
    }

    /// Waits until the peer has answered, so that a call to a dead node is known not to have run.
    pub async fn to(&self, address: &Address) -> Option<Arc<Trunk>> {
        let dialling =
            self.dialled.lock().entry(address.clone()).or_insert_with(|| self.dial(address)).clone();
        dialling.await
    }

    fn dial(&self, address: &Address) -> Dialling {
        let (peers, dialled, address) = (self.peers.clone(), self.dialled.clone(), address.clone());
        let backlogs = self.backlogs.clone();
        let (connected, dialling) = tokio::sync::oneshot::channel();
        leasehold_tasks::spawn(async move {
            match peers.stream(&address).await {
                Ok(stream) => {
                    let trunk = Trunk::new(backlogs);
                    let _ = connected.send(trunk.clone());
                    if let Err(error) = trunk.serve(stream, None).await {
                        tracing::info!(%address, %error, "lost the connection for calls to a peer");
                    }
                }
                Err(error) => tracing::debug!(%error, "can't call a peer"),
            }
            dialled.lock().remove(&address);
        });
        dialling.map(Result::ok).boxed().shared()
    }
}
