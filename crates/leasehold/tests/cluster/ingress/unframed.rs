//! Answers to clients of HTTP/1.0, which has no chunks.

use std::io::ErrorKind;

use leasehold_testbed::{App, Fleet, Script};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// `/broken` fails once the client has asked for `/break`.
const LIST: &str = r#"
let isBroken = false;
export default { fetch({ url }) {
  const [way, line] = [url.split("/").pop(), new TextEncoder().encode("seat,sold\n".repeat(100_000))];
  const headers = { "content-type": "text/csv" };
  isBroken ||= way === "break";
  if (way === "sized" || way === "break") return new Response(line, { headers });
  const lines = async function* () {
    yield line;
    while (way === "endless" || way === "broken" && !isBroken) await scheduler.wait(20);
    if (way === "broken") throw new Error("no more");
    yield line;
  };
  return new Response(ReadableStream.from(lines()), { headers });
} }"#;

/// Gives the answer's head, and the connection with its body.
async fn ask(app: &App, path: &str) -> (String, TcpStream) {
    let mut connection = TcpStream::connect(app.address()).await.unwrap();
    let request = format!("GET {path} HTTP/1.0\r\nhost: {}\r\naccept-encoding: gzip\r\n\r\n", app.host);
    connection.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(connection.read_u8().await.unwrap().into());
    }
    assert!(head.contains(" 200 "), "{head}");
    (head, connection)
}

async fn length_of(mut body: TcpStream) -> Result<usize, ErrorKind> {
    body.read_to_end(&mut Vec::new()).await.map_err(|error| error.kind())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_keeps_its_length_and_one_with_none_ends_well_only_if_it_is_whole() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(Script::new("list", LIST)).await;
    app.get_when_served("/sized").await;
    let (head, body) = ask(&app, "/sized").await;
    assert!(head.contains("content-length: 1000000"), "{head}");
    assert_eq!(length_of(body).await, Ok(1_000_000));
    assert_eq!(length_of(ask(&app, "/whole").await.1).await, Ok(2_000_000));

    let (_, body) = ask(&app, "/broken").await;
    // The function may have more than one process.
    let breaking = async {
        loop {
            app.get("/break").await;
        }
    };
    tokio::select! {
        length = length_of(body) => assert_eq!(length, Err(ErrorKind::ConnectionReset)),
        () = breaking => {}
    }

    let (_, body) = ask(&app, "/endless").await;
    fleet.nodes[0].destroy();
    assert_eq!(length_of(body).await, Err(ErrorKind::ConnectionReset));
}
