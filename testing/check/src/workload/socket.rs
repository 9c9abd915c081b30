//! Opens WebSockets, if need be more than one address has ports.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;

use tokio::net::{TcpSocket, TcpStream};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;

use crate::balancer::Request;
use crate::session::Session;

pub async fn open_socket(session: &Session, request: &Request) -> anyhow::Result<WebSocketStream<TcpStream>> {
    upgrade(TcpStream::connect(session.node_for(&request.host).address).await?, request).await
}

pub async fn open_one_of_many(
    session: &Session,
    request: &Request,
) -> anyhow::Result<WebSocketStream<TcpStream>> {
    upgrade(connect_from_anywhere(session.node_for(&request.host).address).await?, request).await
}

async fn upgrade(stream: TcpStream, request: &Request) -> anyhow::Result<WebSocketStream<TcpStream>> {
    stream.set_nodelay(true)?;
    let url = format!("ws://{}{}", request.host.to_str()?, request.path);
    // The usual buffer would take 2.5 GB for 20,000 sockets.
    let config = WebSocketConfig::default().read_buffer_size(4096);
    Ok(tokio_tungstenite::client_async_with_config(url, stream, Some(config)).await?.0)
}

/// One address has 28,232 ports for each node. On loopback all clients would share them, so each socket comes from an address of its own.
async fn connect_from_anywhere(node: SocketAddr) -> io::Result<TcpStream> {
    if !(node.is_ipv4() && node.ip().is_loopback()) {
        return TcpStream::connect(node).await;
    }
    let (socket, [b, c, d]) = (TcpSocket::new_v4()?, std::array::from_fn(|_| rand::random_range(1..255)));
    leave_port_to_connect(&socket)?;
    socket.bind((Ipv4Addr::new(127, b, c, d), 0).into())?;
    socket.connect(node).await
}

/// A port that `bind` picks is lost to every `connect` on the machine.
#[expect(unsafe_code, reason = "none of our libraries has this option")]
fn leave_port_to_connect(socket: &TcpSocket) -> io::Result<()> {
    let on: libc::c_int = 1;
    let (value, length) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the socket is open, and the value is an integer of that length which outlives the call.
    let result = unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT, value, length)
    };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
