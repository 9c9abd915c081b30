//! Gives up on a request whose body has stopped coming. An upload from a machine that was switched
//! off would otherwise keep one of its tenant's turns for ever.

use std::time::Duration;

use axum::{BoxError, body::Body, extract::Request};
use futures::{TryStreamExt, stream};
use tokio::time::timeout;

const LONGEST_PAUSE: Duration = Duration::from_secs(60);

pub async fn limit(request: Request) -> Request {
    request.map(|body| {
        Body::from_stream(stream::try_unfold(body.into_data_stream(), async |mut chunks| {
            let chunk = timeout(LONGEST_PAUSE, chunks.try_next()).await??;
            Ok::<_, BoxError>(chunk.map(|chunk| (chunk, chunks)))
        }))
    })
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use futures::StreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_waited_for_and_a_silent_one_is_not() {
        for (pause, is_read) in [(LONGEST_PAUSE / 2, true), (LONGEST_PAUSE * 2, false)] {
            let chunks =
                stream::repeat(pause).take(5).then(tokio::time::sleep).map(|()| std::io::Result::Ok("a"));
            let request = limit(Request::new(Body::from_stream(chunks))).await;
            assert_eq!(to_bytes(request.into_body(), 5).await.ok(), is_read.then(|| "aaaaa".into()));
        }
    }
}
