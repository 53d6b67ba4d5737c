//! One link that its caller drives: for a command, or a question to the authority.

use bytes::Bytes;
use tokio::io::{AsyncWriteExt, BufWriter};

use crate::{
    Endpoint, Lane, LinkError, MAX_FRAME_BYTES, Peer,
    dial::HANDSHAKE_TIMEOUT,
    endpoint::Stream,
    frame::{self, Frame},
};

/// Drop it after an error, or after cancelling a call, which may leave half a frame behind.
pub struct Connection {
    stream: BufWriter<Stream>,
    peer: Peer,
}

impl Connection {
    /// The caller checks that [`Self::peer`] is who it wants.
    pub async fn open(endpoint: &Endpoint, address: &str) -> Result<Self, LinkError> {
        Self::open_on(endpoint, address, Lane::Fast).await
    }

    pub async fn open_on(
        endpoint: &Endpoint,
        address: &str,
        lane: Lane,
    ) -> Result<Self, LinkError> {
        // A name's first look-up may take longer than a handshake is given.
        kedge_sockets::look_up(address).await?;
        let connect = endpoint.connect(address, lane);
        let connected = tokio::time::timeout(HANDSHAKE_TIMEOUT, connect).await;
        let (stream, peer) = connected.map_err(|_| LinkError::Silent)??;
        Ok(Self {
            stream: BufWriter::new(stream),
            peer,
        })
    }

    pub fn peer(&self) -> Peer {
        self.peer
    }

    pub async fn send(&mut self, message: Bytes) -> Result<(), LinkError> {
        if message.len() > MAX_FRAME_BYTES {
            return Err(LinkError::TooLarge(message.len()));
        }
        self.write(Frame::Message(frame::whole(message))).await
    }

    /// Waits for the next message, of at most `limit` bytes.
    pub async fn receive(&mut self, limit: usize) -> Result<Vec<u8>, LinkError> {
        let length = loop {
            match frame::read_header(&mut self.stream).await? {
                Frame::Ping => self.write(Frame::Pong).await?,
                Frame::Pong => {}
                Frame::Message(length) if length <= limit => break length,
                Frame::Message(length) => return Err(LinkError::TooLarge(length)),
            }
        };
        let mut body = Vec::new();
        while body.len() < length {
            frame::read_piece(&mut self.stream, length - body.len(), &mut body).await?;
        }
        Ok(body)
    }

    /// Returns once the thread that runs the other end's link has answered. No message may be on its way.
    pub async fn ping(&mut self) -> Result<(), LinkError> {
        self.write(Frame::Ping).await?;
        loop {
            match frame::read_header(&mut self.stream).await? {
                Frame::Ping => self.write(Frame::Pong).await?,
                Frame::Pong => return Ok(()),
                Frame::Message(length) => return Err(LinkError::TooLarge(length)),
            }
        }
    }

    async fn write(&mut self, frame: Frame) -> Result<(), LinkError> {
        frame.write(&mut self.stream).await?;
        Ok(self.stream.flush().await?)
    }
}
