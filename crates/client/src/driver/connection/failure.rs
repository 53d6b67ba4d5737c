//! What a failed connection means.

use std::io;

use kedge_core::{error::Code, frames, ids::IncarnationId, login};
use rustls::{AlertDescription as Alert, server::ParsedCertificate};

use crate::Error;

pub(in crate::driver) struct Undialled {
    pub error: Error,
    pub miss: Miss,
}

pub(crate) enum Miss {
    /// No process took the call.
    Absent,
    /// The node has no room or no time for it.
    TurnedAway,
    Failed,
}

impl Miss {
    pub fn of(error: &io::Error) -> Self {
        match tls_error(error) {
            Some(rustls::Error::AlertReceived(Alert::InternalError)) => Self::TurnedAway,
            None if error.kind() != io::ErrorKind::TimedOut => Self::Absent,
            _ => Self::Failed,
        }
    }
}

/// Says what a failed connection means for the user.
pub(crate) fn explain(address: &str, error: &io::Error) -> Error {
    let why = match tls_error(error) {
        Some(rustls::Error::AlertReceived(
            alert @ (Alert::BadCertificate
            | Alert::UnsupportedCertificate
            | Alert::CertificateRevoked
            | Alert::CertificateExpired
            | Alert::CertificateUnknown
            | Alert::UnknownCA
            | Alert::DecryptError
            | Alert::AccessDenied),
        )) => {
            // TLS has one alert for both.
            let or_early = match alert {
                Alert::CertificateExpired => ", or not yet begun",
                _ => "",
            };
            let why = format!(
                "the cluster refuses this client's certificate ({alert:?}{or_early}); get a new one with `kedge app issue`"
            );
            return Error::new(Code::Forbidden, why);
        }
        Some(rustls::Error::AlertReceived(Alert::InternalError)) => {
            "it is too busy to take another connection".into()
        }
        Some(rustls::Error::AlertReceived(Alert::NoApplicationProtocol)) => {
            "it is not a key node's client port".into()
        }
        Some(rustls::Error::InvalidCertificate(_)) => {
            "it is not a node of this profile's cluster".into()
        }
        _ if error.kind() == io::ErrorKind::UnexpectedEof => "it closed the connection".into(),
        _ => error.to_string(),
    };
    Error::new(Code::Unavailable, format!("{address:?}: {why}"))
}

fn tls_error(error: &io::Error) -> Option<&rustls::Error> {
    error.get_ref()?.downcast_ref()
}

pub(super) fn identify(tls: &rustls::ClientConnection) -> io::Result<IncarnationId> {
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    let is_client_port = matches!(tls.alpn_protocol(), Some(frames::ALPN | login::ALPN));
    let certificate = certificate.filter(|_| is_client_port);
    let certificate = certificate.ok_or(io::Error::other("it is not a key node's client port"))?;
    let certificate = ParsedCertificate::try_from(certificate).map_err(io::Error::other)?;
    let key = certificate.subject_public_key_info();
    Ok(IncarnationId::of_tls_key(&key))
}
