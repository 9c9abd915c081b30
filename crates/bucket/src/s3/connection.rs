//! Connections to a store, which keep little that is unsent, so that an upload's progress can be seen.

use std::{io, os::fd::AsRawFd, time::Duration};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use http::Uri;
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::connect::{HttpConnector, dns::Name},
    rt::TokioIo,
};
use leasehold_peer::outside_tls;
use tokio::net::TcpStream;
use tower::{ServiceExt, service_fn, util::BoxCloneSyncService};

use super::address::addresses_of;

pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE: Duration = Duration::from_secs(15);
/// What the library may hold of a body, and what the kernel may hold that it has not sent. Left alone they take megabytes.
pub(super) const UNSENT_BYTES: u32 = 64 << 10;
/// From `linux/tcp.h`, since 6.15.
const TCP_RTO_MAX_MS: libc::c_int = 44;
const LONGEST_RESEND_MS: libc::c_int = 1000;

pub(super) type Connector = HttpsConnector<BoxCloneSyncService<Uri, TokioIo<TcpStream>, io::Error>>;

pub(super) fn connector() -> Connector {
    let connector =
        HttpsConnectorBuilder::new().with_tls_config(outside_tls(&[])).https_or_http().enable_http1();
    connector.wrap_connector(BoxCloneSyncService::new(service_fn(connect)))
}

fn connect(store: Uri) -> BoxFuture<'static, io::Result<TokioIo<TcpStream>>> {
    let names = service_fn(|name: Name| addresses_of(name.to_string()).map_ok(Vec::into_iter).boxed());
    let mut connector = HttpConnector::new_with_resolver(names);
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_keepalive(Some(KEEPALIVE));
    let connecting = tokio::time::timeout(CONNECT_TIMEOUT, connector.oneshot(store));
    Box::pin(async {
        let stream = connecting.await?.map_err(io::Error::other)?;
        // A kernel that lacks either option is only slower to tell a stall, or to end one.
        _ = socket2::SockRef::from(stream.inner()).set_tcp_notsent_lowat(UNSENT_BYTES);
        resend_promptly(stream.inner());
        Ok(stream)
    })
}

/// MinIO locks a key while a conditional put's body arrives, so no copy can overtake one that a cut left half sent.
/// TCP would wait as long again as the cut lasted before it sent the rest.
#[expect(unsafe_code, reason = "no library has this option yet")]
fn resend_promptly(stream: &TcpStream) {
    let (value, length) = (LONGEST_RESEND_MS, size_of::<libc::c_int>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel reads `length` bytes of `value` before this returns.
    unsafe {
        libc::setsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            TCP_RTO_MAX_MS,
            (&raw const value).cast(),
            length,
        )
    };
}
