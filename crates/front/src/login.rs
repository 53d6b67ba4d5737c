//! A connection that has no certificate yet. It may [petition](kedge_core::login) for one, and then stay as its holder.

use std::{io, net::IpAddr};

use futures_util::FutureExt as _;
use kedge_core::{
    hello::{Hello, Need},
    login::{MAX_MESSAGE_BYTES, Petition, Proof, Ruling, Stay, WELCOME, framed},
    wire,
};
use kedge_service::{Lane, Leasing};
use rustls::{ServerConnection, crypto::WebPkiSupportedAlgorithms, pki_types::CertificateDer};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWriteExt};

use crate::{identity, newcomers::Newcomers, socket::Stream};

/// A caller that has asked to stay.
pub struct Staying {
    pub hello: Hello,
    pub leasing: Option<Leasing>,
}

/// It ends with its one sealed plea, so each costs its sender a handshake, and so a turn at the door.
pub async fn serve(
    stream: &mut Stream,
    from: IpAddr,
    lane: &Lane,
    newcomers: &Newcomers,
) -> io::Result<Option<Staying>> {
    for _ in 0..2 {
        let petition: Petition = wire::decode(&read(stream).await?).map_err(io::Error::other)?;
        let is_a_clients = matches!(
            petition,
            Petition::Key | Petition::KeyOf(_) | Petition::Sealed { .. }
        );
        if !is_a_clients {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let is_last = matches!(petition, Petition::Sealed { .. });
        let has_more = is_last && matches!(stream.fill_buf().now_or_never(), Some(Ok([_, ..])));
        if is_last {
            newcomers.gather(Need::Only, lane).await;
        }
        let staying = match has_more {
            true => Some(stay(&read(stream).await?, lane)?),
            false => None,
        };
        let mut answer = framed(&lane.petition(from, petition).await.0);
        answer.extend(staying.is_some().then_some(WELCOME));
        stream.write_all(&answer).await?;
        stream.flush().await?;
        if staying.is_some() {
            return Ok(staying);
        } else if is_last {
            break;
        }
    }
    stream.shutdown().await.map(|()| None)
}

/// The certificate whose key a staying caller has. Nothing else about it has been checked.
pub async fn proven_certificate(
    stream: &mut Stream,
    algorithms: &WebPkiSupportedAlgorithms,
) -> io::Result<CertificateDer<'static>> {
    let proof: Proof = wire::decode(&read(stream).await?).map_err(io::Error::other)?;
    let export = |bytes, label, context| {
        (stream.get_ref().1).export_keying_material(bytes, label, Some(context))
    };
    let signed = Proof::to_sign(&proof.certificate, export).map_err(io::Error::other)?;
    proven(proof, &signed, algorithms).ok_or(io::ErrorKind::PermissionDenied.into())
}

/// What an opening's finish has in place of a certificate.
pub struct Pleading {
    petition: Petition,
    /// If its caller stays: its [`Stay`], its proof, and what that must have signed.
    claim: Option<(Vec<u8>, Proof, Vec<u8>)>,
}

impl Pleading {
    /// Takes it off the front of `data`, and leaves the frames.
    pub fn take(data: &mut &[u8], tls: &ServerConnection) -> Option<Self> {
        let mut next = || read(data).now_or_never()?.ok();
        let (plea, stay, proof) = (next()?, next(), next());
        let export =
            |bytes, label, context| tls.export_keying_material(bytes, label, Some(context));
        let signed = || Proof::to_sign(&plea, export).ok();
        let claim = (stay.zip(proof))
            .and_then(|(stay, proof)| Some((stay, wire::decode(&proof).ok()?, signed()?)));
        let petition = wire::decode(&plea).ok();
        let petition = petition.filter(|it| matches!(it, Petition::Sealed { .. }))?;
        Some(Self { petition, claim })
    }

    /// With the new certificate, if the caller stays and has its key. Nothing else about that has been checked.
    pub async fn carry(
        self,
        from: IpAddr,
        lane: &Lane,
        algorithms: &WebPkiSupportedAlgorithms,
    ) -> (Ruling, Option<(CertificateDer<'static>, Staying)>) {
        let staying = self.claim.as_ref().and_then(|it| stay(&it.0, lane).ok());
        let (ruling, certificate) = lane.petition(from, self.petition).await;
        let leaf = (self.claim.zip(certificate)).and_then(|((_, proof, signed), certificate)| {
            let certificate = certificate.into();
            proven(
                Proof {
                    certificate,
                    ..proof
                },
                &signed,
                algorithms,
            )
        });
        (ruling, leaf.zip(staying))
    }
}

fn proven(
    proof: Proof,
    signed: &[u8],
    algorithms: &WebPkiSupportedAlgorithms,
) -> Option<CertificateDer<'static>> {
    let (leaf, scheme) = (proof.certificate.into(), proof.scheme.into());
    // † A certificate is no secret: every node that a client has called has seen it. And any node could repeat a plea.
    identity::has_signed(&leaf, scheme, signed, &proof.signature, algorithms).then_some(leaf)
}

/// Its first lease shares the petition's round trip to the registry.
fn stay(message: &[u8], lane: &Lane) -> io::Result<Staying> {
    let Stay(protocols) = wire::decode(message).map_err(io::Error::other)?;
    let hello = Hello::read(protocols.iter().map(Vec::as_slice));
    let hello = hello.ok_or(io::ErrorKind::InvalidData)?;
    let leasing = hello.nonce.map(|nonce| lane.begin_lease(nonce));
    Ok(Staying { hello, leasing })
}

async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let length = stream.read_u32().await?;
    if length as usize > MAX_MESSAGE_BYTES {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut bytes = Vec::new();
    stream.take(length.into()).read_to_end(&mut bytes).await?;
    Ok(bytes)
}
