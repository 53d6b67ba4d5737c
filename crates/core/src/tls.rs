//! What the three users of rustls share.

/// A verifier's two methods that check a handshake's signature, with these algorithms and only for TLS 1.3.
///
/// It is a macro since rustls has them in two traits, and gives them no default.
#[macro_export]
macro_rules! check_handshake_signatures {
    (|$verifier:pat_param| $algorithms:expr) => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &rustls::pki_types::CertificateDer<'_>,
            _signature: &rustls::DigitallySignedStruct,
        ) -> Result<rustls::client::danger::HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &rustls::pki_types::CertificateDer<'_>,
            signature: &rustls::DigitallySignedStruct,
        ) -> Result<rustls::client::danger::HandshakeSignatureValid, rustls::Error> {
            let $verifier = self;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, $algorithms)
        }
    };
}
