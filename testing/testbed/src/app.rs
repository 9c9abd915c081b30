//! Requests to one Host, through a chosen node.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::{SinkExt, StreamExt};
use reqwest::header::{HOST, HeaderMap};
use reqwest::{Body, Client, Method, RequestBuilder, StatusCode};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::Message;

use crate::{PATIENCE, client};

pub type WebSocket = tokio_tungstenite::WebSocketStream<TcpStream>;

#[derive(Clone)]
pub struct App {
    pub host: String,
    nodes: Vec<SocketAddr>,
    node: usize,
    client: Client,
}

impl App {
    pub fn new(host: &str, nodes: Vec<SocketAddr>) -> Self {
        Self { host: host.into(), nodes, node: 0, client: client() }
    }

    /// The same app through another node. Requests go through node 0 until this is called.
    pub fn via(&self, node: usize) -> Self {
        Self { node, ..self.clone() }
    }

    /// The node that requests go through.
    pub fn address(&self) -> SocketAddr {
        self.nodes[self.node]
    }

    /// A request to finish building, for headers, streams, or a failure that is expected.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        self.client.request(method, format!("http://{}{path}", self.address())).header(HOST, &self.host)
    }

    pub async fn get(&self, path: &str) -> Reply {
        Reply::to(self.request(Method::GET, path)).await
    }

    pub async fn post(&self, path: &str, body: impl Into<Body>) -> Reply {
        Reply::to(self.request(Method::POST, path).body(body)).await
    }

    /// Repeats a GET until it succeeds, as a client does during a failover.
    pub async fn get_when_served(&self, path: &str) -> Reply {
        let start = Instant::now();
        loop {
            let failure = match Reply::try_to(self.request(Method::GET, path)).await {
                Ok(reply) if reply.status.is_success() => return reply,
                Ok(reply) => format!("{} {}", reply.status, reply.text()),
                Err(error) => format!("{error:?}"),
            };
            assert!(start.elapsed() < PATIENCE, "{}{path} is still not served: {failure}", self.host);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    pub async fn websocket(&self, path: &str) -> WebSocket {
        self.try_websocket(path)
            .await
            .unwrap_or_else(|error| panic!("opening a WebSocket at {path}: {error:?}"))
    }

    pub async fn try_websocket(&self, path: &str) -> tokio_tungstenite::tungstenite::Result<WebSocket> {
        let stream = TcpStream::connect(self.address()).await.expect("connecting to the node");
        let opened = tokio_tungstenite::client_async(format!("ws://{}{path}", self.host), stream).await;
        Ok(opened?.0)
    }
}

/// Sends a message and gives the answer, which is JSON, or nothing if the socket has closed.
pub async fn exchange(socket: &mut WebSocket) -> Option<serde_json::Value> {
    socket.send(Message::text("hello")).await.ok()?;
    let Ok(Message::Text(text)) = socket.next().await? else { return None };
    Some(serde_json::from_str(&text).expect("an answer in JSON"))
}

/// A response, read to its end.
pub struct Reply {
    pub status: StatusCode,
    pub headers: HeaderMap,
    pub body: Vec<u8>,
}

impl Reply {
    pub async fn to(request: RequestBuilder) -> Self {
        Self::try_to(request).await.unwrap_or_else(|error| panic!("no answer: {error:?}"))
    }

    pub async fn try_to(request: RequestBuilder) -> reqwest::Result<Self> {
        let response = request.send().await?;
        let (status, headers) = (response.status(), response.headers().clone());
        Ok(Self { status, headers, body: response.bytes().await?.into() })
    }

    /// Panics, showing the body, unless the status is 2xx.
    #[track_caller]
    pub fn ok(self) -> Self {
        assert!(self.status.is_success(), "the answer was {}: {}", self.status, self.text());
        self
    }

    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }

    #[track_caller]
    pub fn json(&self) -> serde_json::Value {
        match serde_json::from_slice(&self.body) {
            Ok(value) => value,
            Err(error) => panic!("not JSON ({error}): {} {}", self.status, self.text()),
        }
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }
}
