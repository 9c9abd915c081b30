//! Mutual TLS from the shared secret alone. Every process derives the same Ed25519 key, presents a
//! certificate for it, and trusts no other. During a rotation it trusts the keys of both secrets.

use std::sync::Arc;

use rustls::{
    ClientConfig, CommonState, RootCertStore, ServerConfig,
    client::verify_server_name,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer, ServerName},
    server::{ParsedCertificate, WebPkiClientVerifier},
    version::TLS13,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::{Credentials, Secret};

const NAME: &str = "peer.leasehold.invalid";
/// A second name in the certificate of a process that sends a greeting, so that one which doesn't is
/// refused with a reason, and not waited for.
const GREETS: &str = "greets.leasehold.invalid";
/// The PKCS #8 wrapping of an Ed25519 seed (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
const WELL_FORMED: &str = "the cluster's own certificate is well formed";

/// The cryptography behind every TLS connection that a process makes or accepts.
pub fn crypto() -> Arc<CryptoProvider> {
    rustls::crypto::aws_lc_rs::default_provider().into()
}

struct Identity {
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
    roots: Arc<RootCertStore>,
}

fn certify(secret: &Secret, greets: bool) -> (CertificateDer<'static>, PrivatePkcs8KeyDer<'static>) {
    let key = PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], &secret.derive("peer identity")].concat());
    let pair = rcgen::KeyPair::try_from(&key).expect(WELL_FORMED);
    // It is valid from 1975 to 4096, so a wrong clock can't split the cluster.
    let names = [NAME].into_iter().chain(greets.then_some(GREETS));
    let parameters =
        rcgen::CertificateParams::new(Vec::from_iter(names.map(String::from))).expect(WELL_FORMED);
    (parameters.self_signed(&pair).expect(WELL_FORMED).der().clone(), key)
}

fn identity(Credentials { secret, admission }: &Credentials) -> Identity {
    let (certificate, key) = certify(secret, admission.is_some());
    let mut roots = RootCertStore::empty();
    for accepted in secret.accepted() {
        roots.add(certify(accepted, false).0).expect(WELL_FORMED);
    }
    Identity { chain: vec![certificate], key: key.into(), roots: roots.into() }
}

pub(crate) fn server_name() -> ServerName<'static> {
    ServerName::try_from(NAME).expect(WELL_FORMED)
}

pub(crate) fn peer_greets(connection: &CommonState) -> bool {
    let name = ServerName::try_from(GREETS).expect(WELL_FORMED);
    let leaf = connection.peer_certificates().and_then(<[_]>::first);
    leaf.is_some_and(|leaf| {
        ParsedCertificate::try_from(leaf).and_then(|leaf| verify_server_name(&leaf, &name)).is_ok()
    })
}

pub(crate) fn connector(credentials: &Credentials) -> TlsConnector {
    let Identity { chain, key, roots } = identity(credentials);
    let config = ClientConfig::builder_with_provider(crypto())
        .with_protocol_versions(&[&TLS13])
        .expect(WELL_FORMED)
        .with_root_certificates(roots)
        .with_client_auth_cert(chain, key);
    Arc::new(config.expect(WELL_FORMED)).into()
}

pub(crate) fn acceptor(credentials: &Credentials) -> TlsAcceptor {
    let Identity { chain, key, roots } = identity(credentials);
    let verifier = WebPkiClientVerifier::builder_with_provider(roots, crypto()).build().expect(WELL_FORMED);
    let config = ServerConfig::builder_with_provider(crypto())
        .with_protocol_versions(&[&TLS13])
        .expect(WELL_FORMED)
        .with_client_cert_verifier(verifier)
        .with_single_cert(chain, key);
    let mut config = config.expect(WELL_FORMED);
    config.alpn_protocols = vec![crate::server::STREAM_PROTOCOL.to_vec()];
    Arc::new(config).into()
}
