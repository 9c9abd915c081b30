//! Tells a function who its client is. What a client says of itself is believed only when it
//! comes through a trusted proxy, and headers that the platform sets are never the client's.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Once,
};

use axum::body::Body;
use http::{
    HeaderMap, HeaderName, HeaderValue, Request, Uri, Version,
    header::{COOKIE, FORWARDED, HOST},
    uri::{Authority, Scheme},
};
use ipnet::IpNet;
use leasehold_model::catalog::MAX_HOST_BYTES;

use crate::{Connection, Locator, cf, location::is_location_header, refusal::Refusal};

pub(crate) const RAY: HeaderName = HeaderName::from_static("cf-ray");
const CONNECTING_IP: HeaderName = HeaderName::from_static("cf-connecting-ip");
const COUNTRY: HeaderName = HeaderName::from_static("cf-ipcountry");
const VISITOR: HeaderName = HeaderName::from_static("cf-visitor");
const REAL_IP: HeaderName = HeaderName::from_static("x-real-ip");
const FORWARDED_FOR: HeaderName = HeaderName::from_static("x-forwarded-for");
const FORWARDED_PROTO: HeaderName = HeaderName::from_static("x-forwarded-proto");

/// Of a request that has been introduced.
pub(crate) fn ray_of<B>(request: &Request<B>) -> Option<leasehold_logbook::Ray> {
    request.headers().get(RAY)?.to_str().ok()?.parse().ok()
}

/// Headers that functions or the platform take on trust.
fn is_ours(name: &HeaderName) -> bool {
    let name = name.as_str();
    ["leasehold-", "x-leasehold-", "cf-connecting-", "cf-ip"].iter().any(|prefix| name.starts_with(prefix))
        || matches!(name, "cf-worker" | "cf-visitor" | "cf-pseudo-ipv4" | "true-client-ip")
        || is_location_header(name)
}

/// What Cloudflare's edge says of a client's identity. Code that was written for it takes these on trust.
fn is_edges_word(name: &HeaderName) -> bool {
    let prefixes = [
        "cf-access-authenticated-",
        "cf-cert-",
        "cf-client-cert",
        "cf-verified-bot",
        "cf-bot-",
        "cf-ja3",
        "cf-ja4",
        "cf-threat-",
    ];
    prefixes.iter().any(|prefix| name.as_str().starts_with(prefix))
}

/// A list's items from the last, since each proxy adds its word after what it was sent.
fn latest_first(headers: &HeaderMap, name: HeaderName) -> impl Iterator<Item = &str> {
    let items =
        headers.get_all(name).into_iter().rev().flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
    items.map(|item| str::from_utf8(item).unwrap_or_default().trim())
}

/// Some proxies add the port, or brackets.
fn hop_address(hop: &str) -> Option<IpAddr> {
    let bare = || hop.trim_start_matches('[').trim_end_matches(']').parse().ok();
    hop.parse().ok().map(|with_port: SocketAddr| with_port.ip()).or_else(bare).map(|it| it.to_canonical())
}

fn is_private(address: IpAddr) -> bool {
    match address.to_canonical() {
        // The last is 100.64.0.0/10, which clouds and overlay networks use.
        IpAddr::V4(it) => {
            it.is_private()
                || it.is_loopback()
                || it.is_link_local()
                || matches!(it.octets(), [100, 64..128, ..])
        }
        IpAddr::V6(it) => it.is_unique_local() || it.is_loopback() || it.is_unicast_link_local(),
    }
}

/// Whether the client is on this machine, and no proxy there says that it speaks for another.
pub(crate) fn is_local(connection: Connection, headers: &HeaderMap) -> bool {
    let marks = ["forwarded", "via", "x-forwarded-for", "x-forwarded-host", "x-real-ip", "cf-connecting-ip"];
    connection.peer.is_loopback() && !marks.into_iter().any(|name| headers.contains_key(name))
}

pub(crate) struct ClientIdentifier {
    trusted_proxies: Vec<IpNet>,
    locator: Locator,
    region: String,
    warning: Once,
}

impl ClientIdentifier {
    pub fn new(trusted_proxies: Vec<IpNet>, locator: Locator, region: &str) -> Self {
        Self { trusted_proxies, locator, region: region.into(), warning: Once::new() }
    }

    /// Gives the request an absolute URL, the platform's headers and its `cf` object.
    pub fn introduce(
        &self,
        connection: Connection,
        ray: HeaderValue,
        request: &mut Request<Body>,
    ) -> Result<(), Refusal> {
        let client = self.client_address(connection.peer, request.headers());
        let proxied = self.trusts(connection.peer);
        let told = latest_first(request.headers(), FORWARDED_PROTO).next().filter(|_| proxied);
        let is_secure = told.map_or(connection.tls.is_some(), |proto| proto.eq_ignore_ascii_case("https"));
        let (scheme, proto, visitor) = if is_secure {
            (Scheme::HTTPS, "https", r#"{"scheme":"https"}"#)
        } else {
            (Scheme::HTTP, "http", r#"{"scheme":"http"}"#)
        };
        let host = absolutize(request, scheme).ok_or(Refusal::BadTarget)?;

        let location = self.locator.locate(client, proxied.then_some(request.headers()));
        let country = HeaderValue::from_str(location.country()).map_err(|_| Refusal::BadTarget)?;
        let (asn, as_organization) = self.locator.network(client);
        let known = cf::Client { colo: &self.region, asn, as_organization, location };
        let cf = cf::describe(&known, connection.tls, request);
        request.extensions_mut().insert(cf);
        *request.version_mut() = Version::HTTP_11;

        let headers = request.headers_mut();
        let is_from_edge = proxied && self.locator.asks_proxies;
        let is_forged = |name: &&HeaderName| is_ours(name) || (is_edges_word(name) && !is_from_edge);
        let forged: Vec<_> = headers.keys().filter(is_forged).cloned().collect();
        for name in forged {
            headers.remove(name);
        }
        join_cookies(headers);
        let address = HeaderValue::try_from(client.to_string()).expect("an address is plain text");
        if !proxied {
            headers.remove(FORWARDED_FOR);
        }
        // For these, and those that forwarding and the runtime add.
        headers.reserve(10);
        headers.insert(HOST, host);
        headers.insert(RAY, ray);
        headers.insert(REAL_IP, address.clone());
        headers.insert(CONNECTING_IP, address);
        headers.insert(COUNTRY, country);
        headers.insert(VISITOR, HeaderValue::from_static(visitor));
        headers.insert(FORWARDED_PROTO, HeaderValue::from_static(proto));
        Ok(())
    }

    /// All of a balancer's clients would have its address, and so pass any allow list that one passes. A node that has been told
    /// of no proxy therefore refuses what looks like one. A client outside can't make it do that, nor be believed.
    pub fn check_proxy(&self, peer: IpAddr, headers: &HeaderMap) -> Result<(), Refusal> {
        let names_a_client =
            [FORWARDED_FOR, REAL_IP, FORWARDED].iter().any(|name| headers.contains_key(name));
        if !names_a_client || self.trusts(peer) {
            return Ok(());
        }
        metrics::counter!("leasehold_untrusted_proxy_requests_total").increment(1);
        if !is_private(peer) {
            return Ok(());
        }
        self.warning.call_once(|| {
            tracing::warn!(%peer, "a proxy is not listed in trusted-proxy, so its clients can't be told apart");
        });
        if self.trusted_proxies.is_empty() { Err(Refusal::UnknownProxy) } else { Ok(()) }
    }

    fn trusts(&self, address: IpAddr) -> bool {
        self.trusted_proxies.iter().any(|network| network.contains(&address))
    }

    /// Each trusted proxy vouches for the hop before it. The first hop that is no proxy of ours
    /// is the client, whatever it claims further back.
    fn client_address(&self, peer: IpAddr, headers: &HeaderMap) -> IpAddr {
        let mut hops = latest_first(headers, FORWARDED_FOR);
        let mut client = peer;
        while self.trusts(client)
            && let Some(before) = hops.next().and_then(hop_address)
        {
            client = before;
        }
        client
    }
}

/// Puts scheme and host in the URL, and returns the host.
fn absolutize(request: &mut Request<Body>, scheme: Scheme) -> Option<HeaderValue> {
    let mut url = request.uri().clone().into_parts();
    let authority = match url.authority.take() {
        Some(authority) => authority,
        None => Authority::try_from(request.headers().get(HOST)?.as_bytes()).ok()?,
    };
    let is_too_long = authority.host().len() > MAX_HOST_BYTES + ".".len();
    if is_too_long
        || authority.as_str().contains('@')
        || !url.path_and_query.as_ref()?.path().starts_with('/')
    {
        return None;
    }
    let host = HeaderValue::from_str(authority.as_str()).ok()?;
    (url.scheme, url.authority) = (Some(scheme), Some(authority));
    *request.uri_mut() = Uri::from_parts(url).ok()?;
    Some(host)
}

/// HTTP/2 splits cookies over many fields. A runtime would join them with commas.
fn join_cookies(headers: &mut HeaderMap) {
    if headers.get_all(COOKIE).iter().nth(1).is_some() {
        let crumbs: Vec<_> = headers.get_all(COOKIE).iter().map(HeaderValue::as_bytes).collect();
        let joined = HeaderValue::try_from(crumbs.join(&b"; "[..])).expect("each part was valid");
        headers.insert(COOKIE, joined);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn introduced(peer: &str, headers: &[(&str, &str)]) -> Request<Body> {
        let mut request = Request::get("/a?b").header("host", "shop.example:8080");
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let mut request = request.body(Body::empty()).unwrap();
        let identifier =
            ClientIdentifier::new(vec!["10.0.0.0/8".parse().unwrap()], Locator::default(), "east");
        let connection = Connection { peer: peer.parse().unwrap(), tls: None };
        identifier.introduce(connection, HeaderValue::from_static("ray"), &mut request).unwrap();
        request
    }

    #[test]
    fn a_stranger_can_claim_nothing() {
        let claims = [
            ("cf-connecting-ip", "1.1.1.1"),
            ("x-forwarded-for", "1.1.1.1"),
            ("x-forwarded-proto", "https"),
            ("leasehold-version", "x"),
        ];
        let request = introduced("192.0.2.7", &claims);
        assert_eq!(request.uri(), "http://shop.example:8080/a?b");
        assert_eq!(request.headers()["cf-connecting-ip"], "192.0.2.7");
        assert!(!request.headers().contains_key("x-forwarded-for"));
        assert!(!request.headers().contains_key("leasehold-version"));
    }

    #[test]
    fn a_private_proxy_is_refused_until_the_node_has_been_told_of_its_proxies() {
        let is_served = |trusted: &[&str], peer: &str, header| {
            let trusted = trusted.iter().map(|it| it.parse().unwrap()).collect();
            let headers = HeaderMap::from_iter([(header, HeaderValue::from_static("192.0.2.7"))]);
            ClientIdentifier::new(trusted, Locator::default(), "")
                .check_proxy(peer.parse().unwrap(), &headers)
                .is_ok()
        };
        for peer in ["10.0.0.1", "127.0.0.1", "100.64.0.1", "fd00::1", "::ffff:192.168.0.1"] {
            assert!(
                [FORWARDED_FOR, REAL_IP, FORWARDED].iter().all(|it| !is_served(&[], peer, it.clone())),
                "{peer}"
            );
            assert!(
                is_served(&[], peer, COOKIE) && is_served(&["10.0.0.0/8"], peer, FORWARDED_FOR),
                "{peer}"
            );
        }
        assert!(is_served(&[], "192.0.2.1", FORWARDED_FOR));
    }

    #[test]
    fn proxies_vouch_only_as_far_as_the_first_stranger() {
        let chain = [
            ("x-forwarded-for", "1.1.1.1, 192.0.2.7"),
            ("x-forwarded-for", "10.0.0.2"),
            ("x-forwarded-proto", "https"),
        ];
        let request = introduced("10.0.0.1", &chain);
        assert_eq!(request.headers()["cf-connecting-ip"], "192.0.2.7");
        assert_eq!(request.uri().scheme_str(), Some("https"));
    }

    #[test]
    fn a_proxy_that_may_pass_a_clients_own_location_on_is_not_believed() {
        let request = introduced("10.0.0.1", &[("cf-ipcountry", "DE"), ("cf-timezone", "Europe/Berlin")]);
        assert_eq!(request.headers()["cf-ipcountry"], "XX");
        assert!(!request.headers().contains_key("cf-timezone"));
    }

    #[test]
    fn split_cookies_are_joined() {
        assert_eq!(
            introduced("192.0.2.7", &[("cookie", "a=1"), ("cookie", "b=2")]).headers()["cookie"],
            "a=1; b=2"
        );
    }

    #[test]
    fn a_proxy_may_write_an_address_with_a_port_or_brackets() {
        for (hop, client) in [
            ("192.0.2.7:51234", "192.0.2.7"),
            ("[2001:db8::7]:51234", "2001:db8::7"),
            ("[2001:db8::7]", "2001:db8::7"),
            ("192.0.2.7, ::ffff:10.0.0.2", "192.0.2.7"),
            ("192.0.2.7, unknown", "10.0.0.1"),
        ] {
            assert_eq!(
                introduced("10.0.0.1", &[("x-forwarded-for", hop)]).headers()["cf-connecting-ip"],
                client
            );
        }
    }

    #[test]
    fn the_scheme_is_the_proxys_word_and_not_the_clients() {
        let lines = [("x-forwarded-proto", "https"), ("x-forwarded-proto", "http")];
        assert_eq!(introduced("10.0.0.1", &lines).uri().scheme_str(), Some("http"));
        assert_eq!(
            introduced("10.0.0.1", &[("x-forwarded-proto", "http, HTTPS")]).uri().scheme_str(),
            Some("https")
        );
    }

    #[test]
    fn a_client_cannot_sign_itself_in() {
        let claims = [
            "cf-access-authenticated-user-email",
            "cf-cert-verified",
            "cf-verified-bot",
            "cf-access-jwt-assertion",
        ];
        for peer in ["192.0.2.7", "10.0.0.1"] {
            let request = introduced(peer, &claims.map(|name| (name, "true")));
            assert_eq!(claims.map(|name| request.headers().contains_key(name)), [false, false, false, true]);
        }
    }
}
