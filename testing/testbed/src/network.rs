//! A network that can be cut or slowed. Each process has a loopback address of its own, dials from it, and is
//! reached through a relay.
//!
//! A cut holds bytes and closes nothing, as a lost link does. What was held arrives once it heals.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use tokio_util::task::AbortOnDropHandle;

/// Stands for the store in a cut.
pub const STORE: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

#[derive(Clone, Copy, Debug)]
pub enum Cut {
    Both,
    /// Nothing that the first side sends arrives, whoever opened the connection.
    Sending,
    Receiving,
    /// Connections that the first side opens are dead and the others work, as behind a bad firewall rule.
    Dialing,
    Answering,
}

/// One direction of the connections that one process opens to another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    pub caller: IpAddr,
    pub callee: IpAddr,
    pub replies: bool,
}

#[derive(Clone, Default)]
pub struct Network {
    blocked: watch::Sender<HashSet<Flow>>,
    /// By their two ends, in order.
    links: Arc<Mutex<HashMap<[IpAddr; 2], Link>>>,
}

#[derive(Default)]
struct Link {
    round_trip: Duration,
    bytes: u64,
}

fn ends(one: IpAddr, other: IpAddr) -> [IpAddr; 2] {
    [one.min(other), one.max(other)]
}

impl Network {
    /// Adds a cut between one process and each of some others.
    pub fn cut(&self, one: IpAddr, cut: Cut, others: &[IpAddr]) {
        for &other in others.iter().filter(|other| **other != one) {
            let [asks, hears] = [false, true].map(|replies| Flow { caller: one, callee: other, replies });
            let [is_asked, answers] =
                [false, true].map(|replies| Flow { caller: other, callee: one, replies });
            let flows: &[Flow] = match cut {
                Cut::Both => &[asks, hears, is_asked, answers],
                Cut::Sending => &[asks, answers],
                Cut::Receiving => &[hears, is_asked],
                Cut::Dialing => &[asks, hears],
                Cut::Answering => &[is_asked, answers],
            };
            self.blocked.send_modify(|blocked| blocked.extend(flows));
        }
    }

    pub fn heal(&self) {
        self.blocked.send_modify(HashSet::clear);
    }

    pub fn set_round_trip(&self, one: IpAddr, other: IpAddr, time: Duration) {
        self.links.lock().entry(ends(one, other)).or_default().round_trip = time;
    }

    /// How much has been sent between two processes, or a process and a bucket, both ways.
    pub fn bytes_between(&self, one: IpAddr, other: IpAddr) -> u64 {
        self.links.lock().get(&ends(one, other)).map_or(0, |link| link.bytes)
    }

    /// Counts some bytes, and says when they arrive if that is not at once.
    pub(crate) fn send(&self, flow: Flow, bytes: usize) -> Option<Instant> {
        let mut links = self.links.lock();
        let link = links.entry(ends(flow.caller, flow.callee)).or_default();
        link.bytes += bytes as u64;
        (!link.round_trip.is_zero()).then(|| Instant::now() + link.round_trip / 2)
    }

    /// Waits until what was sent has arrived.
    pub(crate) async fn arrival(&self, flow: Flow, due: Option<Instant>) {
        if let Some(due) = due {
            sleep_until(due).await;
        }
        self.open(flow).await;
    }

    async fn open(&self, flow: Flow) {
        let _ = self.blocked.subscribe().wait_for(|blocked| !blocked.contains(&flow)).await;
    }

    /// Relays to `target` until the handle is dropped, and gives the address to dial in its place.
    pub(crate) async fn relay(&self, target: SocketAddr) -> (SocketAddr, AbortOnDropHandle<()>) {
        let listener = TcpListener::bind((target.ip(), 0)).await.expect("binding loopback");
        let (address, network) = (listener.local_addr().expect("a bound address"), self.clone());
        let accept = async move {
            let mut connections = JoinSet::new();
            while let Ok((stream, caller)) = listener.accept().await {
                connections.spawn(network.clone().join(stream, caller.ip(), target));
                while connections.try_join_next().is_some() {}
            }
        };
        (address, AbortOnDropHandle::new(tokio::spawn(accept)))
    }

    async fn join(self, mut near: TcpStream, caller: IpAddr, target: SocketAddr) -> io::Result<()> {
        let requests = Flow { caller, callee: target.ip(), replies: false };
        self.open(requests).await;
        let mut far = TcpStream::connect(target).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((near_in, near_out), (far_in, far_out)) = (near.split(), far.split());
        let replies = Flow { replies: true, ..requests };
        let (there, back) =
            tokio::join!(self.pump(near_in, far_out, requests), self.pump(far_in, near_out, replies));
        there.and(back)
    }

    async fn pump(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, flow: Flow) -> io::Result<()> {
        let (wire, mut travelling) = mpsc::channel(64);
        let read = async move {
            let mut buffer = vec![0; 64 * 1024];
            loop {
                // A reset is passed on as a close, and a cut hides either.
                let length = from.read(&mut buffer).await.unwrap_or(0);
                if wire.send((self.send(flow, length), buffer[..length].to_vec())).await.is_err()
                    || length == 0
                {
                    return Ok(());
                }
            }
        };
        let write = async move {
            while let Some((due, bytes)) = travelling.recv().await {
                self.arrival(flow, due).await;
                to.write_all(&bytes).await?;
            }
            to.shutdown().await
        };
        tokio::try_join!(read, write).map(drop)
    }
}
