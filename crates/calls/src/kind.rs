//! The [`Kind`] of a call: an RPC's method, or the route of a `fetch`.

use leasehold_turns::Kind;

use crate::wire::{self, workerd};

/// These are the call's first frames.
pub fn of(frames: &[u8]) -> Kind {
    if let Ok((_, call)) = wire::call_of(frames, workerd::JS_RPC_CALL) {
        return workerd::called_method(call).map(Kind::of_method).unwrap_or_default();
    }
    workerd::request_line(frames)
        .map(|(method, url)| Kind::of_request(method, path_of(url)))
        .unwrap_or_default()
}

fn path_of(url: &str) -> &str {
    let url = url.split(['?', '#']).next().unwrap_or_default();
    url.splitn(4, '/').nth(3).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{http, values};

    #[test]
    fn an_rpc_goes_by_its_method_and_a_fetch_by_its_route() {
        assert_eq!(of(&values::question("hold", None)), Kind::of_method("hold"));
        let fetch = |method, url: &str| {
            let head =
                http::RequestHead { method, url: url.into(), headers: vec![], cf: None, follows: true };
            of(&http::request(&head, b""))
        };
        assert_eq!(fetch(0, "https://room/7/poll?after=/a"), Kind::of_request("GET", "/7/poll"));
        assert_eq!(fetch(2, "http://room"), Kind::of_request("POST", "/"));
        assert_eq!(of(b"anything else"), Kind::default());
    }
}
