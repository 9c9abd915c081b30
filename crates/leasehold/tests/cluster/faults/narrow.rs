//! A large write on a link of 8 Mbit/s to the store.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use leasehold_testbed::{App, Fleet, Launch, Minio, Script, eventually, expected_failure, own_ip};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpSocket, TcpStream},
    sync::mpsc,
    time::{Instant, sleep_until, timeout},
};

const PIECE_BYTES: usize = 16 << 10;
const BYTE_TIME: Duration = Duration::from_micros(1);
const BLOBS: &str = "export class Blob {
      constructor(ctx) { this.sql = ctx.storage.sql }
      fetch({ url }) {
        this.sql.exec('CREATE TABLE IF NOT EXISTS t(bytes)');
        const [rows, bytes] = url.endsWith('/large') ? [24, 1e6] : [1, 1];
        for (let row = 0; row < rows; row++) this.sql.exec('INSERT INTO t VALUES (randomblob(?))', bytes);
        return new Response();
      }
    }
    export default { fetch: (request, env) => env.BLOBS.getByName(new URL(request.url).pathname).fetch(request) }";

/// An uplink at which connections take turns.
struct Link {
    store: SocketAddr,
    /// How many pieces of each connection wait in it, where the sender takes them for sent.
    queue: usize,
    free_at: Mutex<Instant>,
    carried_bytes: Mutex<usize>,
}

impl Link {
    fn listen(self: Arc<Self>) -> SocketAddr {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(2 * PIECE_BYTES as u32).unwrap();
        socket.bind((own_ip(), 0).into()).unwrap();
        let listener = socket.listen(1024).unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(self.clone().carry(near));
            }
        });
        address
    }

    fn take_turn(&self, bytes: usize) -> Instant {
        *self.carried_bytes.lock() += bytes;
        let mut free_at = self.free_at.lock();
        *free_at = free_at.max(Instant::now()) + BYTE_TIME * bytes as u32;
        *free_at
    }

    async fn carry(self: Arc<Self>, mut near: TcpStream) -> io::Result<()> {
        let mut far = TcpStream::connect(self.store).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let ((mut near_in, mut near_out), (mut far_in, mut far_out)) = (near.split(), far.split());
        let (queue, mut queued) = mpsc::channel(self.queue);
        let read = async {
            let mut piece = [0; PIECE_BYTES];
            while let length @ 1.. = near_in.read(&mut piece).await? {
                _ = queue.send(piece[..length].to_vec()).await;
            }
            Ok(())
        };
        let write = async {
            while let Some(piece) = queued.recv().await {
                sleep_until(self.take_turn(piece.len())).await;
                far_out.write_all(&piece).await?;
            }
            Ok(())
        };
        tokio::select! {
            end = read => end,
            end = write => end,
            end = tokio::io::copy(&mut far_in, &mut near_out) => end.map(drop),
        }
    }
}

async fn lone_node_behind(queue: usize) -> (Fleet, App, Arc<Link>) {
    let minio = Minio::start().await;
    let (store, free_at) = (minio.address, Instant::now().into());
    let link = Arc::new(Link { store, queue, free_at, carried_bytes: 0.into() });
    let launch = Launch::direct().env("AWS_ENDPOINT_URL", format!("http://{}", link.clone().listen()));
    let fleet = Fleet::empty(minio).started(1, vec![launch]).await;
    let app = fleet.deploy(Script::new("blobs", BLOBS).object("BLOBS", "Blob")).await;
    app.get_when_served("/small").await;
    (fleet, app, link)
}

/// An open bug. A log is confirmed in order.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_write_on_a_narrow_link_stalls_no_other_object() {
    let (_fleet, app, link) = lone_node_behind(1).await;
    let carried = || *link.carried_bytes.lock();
    let large = async {
        app.get("/large").await;
        std::future::pending().await
    };
    let small = async {
        eventually("the write is on its way", async || (carried() > 2_000_000).then_some(())).await;
        let before = carried();
        let is_served = timeout(Duration::from_secs(15), app.get_when_served("/small")).await.is_ok();
        assert!(is_served || carried() > before + 3_000_000, "it stalled, and the link was idle");
        assert!(is_served, "a neighbour waited for the large write");
    };
    let both = async {
        tokio::select! { () = large => {}, () = small => {} }
    };
    expected_failure("a neighbour waited for the large write", both).await;
}

/// An open bug. Puts that wait in the queue seem to stand still.
#[tokio::test(flavor = "multi_thread")]
async fn a_large_write_on_a_narrow_link_with_a_long_queue_is_saved() {
    let (fleet, app, link) = lone_node_behind(128).await;
    let (began, carried) = (Instant::now(), || *link.carried_bytes.lock());
    let is_wasted = async || (carried() > 36_000_000).then_some(());
    let is_saved = tokio::select! {
        () = eventually("the link has carried the write, and half again", is_wasted) => false,
        reply = app.get("/large") => {
            // workerd resets an object whose write has waited this long.
            let is_known = began.elapsed() >= Duration::from_secs(30) || fleet.expiries() > 0;
            let is_saved = reply.status.is_success();
            assert!(is_saved || (is_known && carried() > 1_000_000), "another failure: {}", reply.text());
            is_saved
        }
    };
    let is_saved = async { assert!(is_saved, "the queue kept the write from being saved") };
    expected_failure("the queue kept the write from being saved", is_saved).await;
}
