//! Whom a process trusts outside its cluster: stores, collectors, and the servers that tenants call.

use std::sync::{Arc, LazyLock};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, OtherError, RootCertStore, SignatureScheme,
    client::{
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor, verify_server_name,
    },
    crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature},
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::ParsedCertificate,
};

use crate::crypto;

/// `SSL_CERT_FILE` and `SSL_CERT_DIR` replace them.
static SYSTEM: LazyLock<Vec<CertificateDer>> =
    LazyLock::new(|| rustls_native_certs::load_native_certs().certs);

/// A client's TLS that trusts the system's certificates, and these too.
pub fn outside_tls(more: &[CertificateDer<'static>]) -> ClientConfig {
    client(Trusted::new([&SYSTEM, more].concat()))
}

/// A client's TLS that takes any certificate. It stops eavesdroppers, and not impostors.
pub fn unchecked_tls() -> ClientConfig {
    client(Trusted { takes_any: true, ..Trusted::new(Vec::new()) })
}

fn client(trusted: Trusted) -> ClientConfig {
    ClientConfig::builder_with_provider(crypto())
        .with_safe_default_protocol_versions()
        .expect("the provider has them")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(trusted))
        .with_no_client_auth()
}

/// rustls's own checks, except that a server may present a trusted certificate itself though that calls itself
/// an authority. `openssl req -x509` makes such ones, and curl and workerd take them.
#[derive(Debug)]
struct Trusted {
    certificates: Vec<CertificateDer<'static>>,
    roots: RootCertStore,
    algorithms: WebPkiSupportedAlgorithms,
    takes_any: bool,
}

impl Trusted {
    fn new(certificates: Vec<CertificateDer<'static>>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates.iter().cloned());
        Self { certificates, roots, algorithms: crypto().signature_verification_algorithms, takes_any: false }
    }
}

impl ServerCertVerifier for Trusted {
    fn verify_server_cert(
        &self,
        presented: &CertificateDer,
        chain: &[CertificateDer],
        name: &ServerName,
        _ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if self.takes_any {
            return Ok(ServerCertVerified::assertion());
        }
        let parsed = ParsedCertificate::try_from(presented)?;
        match verify_server_cert_signed_by_trust_anchor(&parsed, &self.roots, chain, now, self.algorithms.all)
        {
            // Its dates have been checked by then.
            Err(Error::InvalidCertificate(CertificateError::Other(OtherError(cause))))
                if cause.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
                    && self.certificates.contains(presented) => {}
            verdict => verdict?,
        }
        verify_server_name(&parsed, name).map(|()| ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, IsCa, Issuer, KeyPair, date_time_ymd};

    use super::*;

    fn authority(until: i32) -> (CertificateDer<'static>, Issuer<'static, KeyPair>) {
        let mut parameters = CertificateParams::new(["store".into()]).unwrap();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        parameters.not_after = date_time_ymd(until, 1, 1);
        let key = KeyPair::generate().unwrap();
        (parameters.self_signed(&key).unwrap().into(), Issuer::new(parameters, key))
    }

    fn is_taken(presented: &CertificateDer, name: &str, trusted: &CertificateDer<'static>) -> bool {
        let (trusted, name) = (Trusted::new(vec![trusted.clone()]), name.try_into().unwrap());
        trusted.verify_server_cert(presented, &[], &name, &[], UnixTime::now()).is_ok()
    }

    #[test]
    fn a_self_signed_authority_serves_only_if_it_is_trusted_in_date_and_has_the_name() {
        let [current, namesake, expired] = [3000, 3000, 2000].map(|until| authority(until).0);
        assert!(is_taken(&current, "store", &current));
        assert!(!is_taken(&current, "other", &current));
        assert!(!is_taken(&namesake, "store", &current));
        assert!(!is_taken(&expired, "store", &expired));
    }

    #[test]
    fn any_other_certificate_needs_a_trusted_issuer() {
        let [(issuer, signer), (namesake, _)] = [3000; 2].map(authority);
        let parameters = CertificateParams::new(["shop".into()]).unwrap();
        let issued = parameters.signed_by(&KeyPair::generate().unwrap(), &signer).unwrap().into();
        assert!(is_taken(&issued, "shop", &issuer));
        assert!(!is_taken(&issued, "store", &issuer));
        assert!(!is_taken(&issued, "shop", &namesake));
    }
}
