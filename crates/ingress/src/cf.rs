//! `request.cf`. Every field that Cloudflare always sets is there, with its type, so that code which
//! reads one without looking first doesn't throw. What a node can't know has a stated placeholder.

use http::{Request, Version, header::ACCEPT_ENCODING};
use leasehold_runtime::CfBlob;
use rustls::CipherSuite;
use serde::Serialize;

use crate::location::Location;

/// No bot is detected, and no client is asked for a certificate.
pub(crate) const PLACEHOLDERS: &str = concat!(
    r#","clientTcpRtt":0,"edgeRequestKeepAliveStatus":1,"requestPriority":"","clientTrustScore":99,"#,
    r#""verifiedBotCategory":"","botManagement":{"score":99,"verifiedBot":false,"corporateProxy":false,"#,
    r#""staticResource":false,"detectionIds":[],"ja3Hash":""},"#,
    r#""tlsClientAuth":{"certPresented":"0","certVerified":"NONE","certRevoked":"0","certIssuerDN":"","#,
    r#""certSubjectDN":"","certIssuerDNRFC2253":"","certSubjectDNRFC2253":"","certIssuerDNLegacy":"","#,
    r#""certSubjectDNLegacy":"","certSerial":"","certIssuerSerial":"","certSKI":"","certIssuerSKI":"","#,
    r#""certFingerprintSHA1":"","certFingerprintSHA256":"","certNotBefore":"","certNotAfter":"","#,
    r#""certRFC9440":"","certRFC9440TooLarge":false,"certChainRFC9440":"","certChainRFC9440TooLarge":false}}"#,
);

/// What is known of a client, apart from its request.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Client<'a> {
    pub colo: &'a str,
    pub asn: u32,
    pub as_organization: &'a str,
    #[serde(flatten)]
    pub location: Location<'a>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Fields<'a> {
    #[serde(flatten)]
    client: &'a Client<'a>,
    http_protocol: &'a str,
    tls_version: &'a str,
    tls_cipher: &'a str,
    client_accept_encoding: &'a str,
}

pub(crate) fn describe<B>(client: &Client, tls: Option<CipherSuite>, request: &Request<B>) -> CfBlob {
    let http_protocol = match request.version() {
        Version::HTTP_2 => "HTTP/2",
        Version::HTTP_10 => "HTTP/1.0",
        _ => "HTTP/1.1",
    };
    let (tls_version, tls_cipher) = tls.map(names).unwrap_or_default();
    let accepted = request.headers().get(ACCEPT_ENCODING).and_then(|accepted| accepted.to_str().ok());
    let client_accept_encoding = accepted.unwrap_or_default();
    let fields = Fields { client, http_protocol, tls_version, tls_cipher, client_accept_encoding };
    let mut json = Vec::with_capacity(2 * PLACEHOLDERS.len());
    serde_json::to_writer(&mut json, &fields).expect("text and numbers encode");
    json.pop();
    CfBlob(String::from_utf8(json).expect("JSON is UTF-8") + PLACEHOLDERS)
}

/// The version of TLS and the cipher, as Cloudflare spells them. These are all that a node offers.
fn names(suite: CipherSuite) -> (&'static str, &'static str) {
    use CipherSuite::*;
    match suite {
        TLS13_AES_128_GCM_SHA256 => ("TLSv1.3", "AEAD-AES128-GCM-SHA256"),
        TLS13_AES_256_GCM_SHA384 => ("TLSv1.3", "AEAD-AES256-GCM-SHA384"),
        TLS13_CHACHA20_POLY1305_SHA256 => ("TLSv1.3", "AEAD-CHACHA20-POLY1305-SHA256"),
        TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256 => ("TLSv1.2", "ECDHE-ECDSA-AES128-GCM-SHA256"),
        TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384 => ("TLSv1.2", "ECDHE-ECDSA-AES256-GCM-SHA384"),
        TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256 => ("TLSv1.2", "ECDHE-ECDSA-CHACHA20-POLY1305"),
        TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256 => ("TLSv1.2", "ECDHE-RSA-AES128-GCM-SHA256"),
        TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384 => ("TLSv1.2", "ECDHE-RSA-AES256-GCM-SHA384"),
        TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256 => ("TLSv1.2", "ECDHE-RSA-CHACHA20-POLY1305"),
        _ => Default::default(),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn every_cipher_on_offer_has_its_name() {
        for suite in &leasehold_peer::crypto().cipher_suites {
            let version = if suite.tls13().is_some() { "TLSv1.3" } else { "TLSv1.2" };
            assert_eq!(super::names(suite.suite()).0, version, "{suite:?}");
        }
    }
}
