//! A connection that has no certificate yet, and may only [petition](kedge_core::login) for one.

use std::{io, net::IpAddr};

use kedge_core::{
    login::{MAX_MESSAGE_BYTES, Petition, framed},
    wire,
};
use kedge_service::Lane;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::socket::Stream;

/// It ends with its one sealed plea, so each costs its sender a handshake, and so a turn at the door.
pub async fn serve(mut stream: Box<Stream>, from: IpAddr, lane: &Lane) -> io::Result<()> {
    for _ in 0..2 {
        let length = stream.read_u32().await?;
        if length as usize > MAX_MESSAGE_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut bytes = Vec::new();
        (&mut stream)
            .take(length.into())
            .read_to_end(&mut bytes)
            .await?;
        let petition: Petition = wire::decode(&bytes).map_err(io::Error::other)?;
        let is_last = matches!(petition, Petition::Sealed { .. });
        let ruling = lane.petition(from, petition).await;
        stream.write_all(&framed(&ruling)).await?;
        stream.flush().await?;
        if is_last {
            break;
        }
    }
    stream.shutdown().await
}
