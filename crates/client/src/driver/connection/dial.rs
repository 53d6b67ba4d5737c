//! Makes a connection: in datagrams if it can, and otherwise over TCP.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use kedge_core::{
    frames::datagram::opening::Fitness,
    hello::{Hello, Need},
    limits::DEADLINE,
};
use kedge_sockets::{Found, connect, look_up};
use rustls::ClientConfig;
use tokio::{
    io::BufReader,
    net::TcpStream,
    time::{Instant, sleep_until},
};
use tokio_rustls::TlsConnector;
use zeroize::Zeroizing;

use super::{
    Connection,
    carrier::Carrier,
    failure::{Miss, Undialled, explain},
    opener::{Flights, Opener, Word},
    path::Path,
};
use crate::surroundings::{self, Handshake};

/// Longer than a node keeps a caller waiting for its turn, so that giving up wastes none of its work.
const DIAL_TIMEOUT: Duration = DEADLINE;
const BEFORE_TCP_REPEATS: Duration = Duration::from_millis(950);
/// Over a round trip inside a region. From farther away, the answer to a tap still comes before TCP's.
pub(crate) const HEAD_START: Duration = Duration::from_millis(10);
/// By then a hello has gone twice, and a node that is only busy has said so.
pub(crate) const SILENCE: Duration = Duration::from_millis(1600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::driver) enum Means {
    Stream,
    /// UDP may be blocked, so TCP is close behind.
    Either,
    /// TCP follows after a silence.
    DatagramsFirst,
    /// TCP follows only if the node or its machine asks for it.
    Datagrams,
}

pub(in crate::driver) struct Dialler {
    pub address: String,
    pub source: Option<IpAddr>,
    pub tls: Arc<ClientConfig>,
    /// With the nonce of a first lease, the node fetches that lease while the handshake goes on.
    pub hello: Hello,
    pub means: Means,
    /// Whether it asks again if it is not answered.
    pub repeats: bool,
    /// The node is probably stalled or swamped, so the hello waits until it has answered a tap.
    pub is_wary: bool,
}

impl Dialler {
    pub async fn dial(self) -> Result<Box<Connection>, Undialled> {
        let dial = async {
            let opening = match surroundings::replaced(|_| ()) {
                None => self.begin(&look_up(&self.address).await?),
                Some(()) => self.begin_simulated(),
            };
            match opening {
                Some((opener, tls)) => in_time(self.open(opener, tls)).await,
                None => in_time(self.stream()).await,
            }
        };
        dial.await.map_err(|error: io::Error| Undialled {
            miss: Miss::of(&error),
            error: explain(&self.address, &error),
        })
    }

    fn protocols(&self) -> Vec<Vec<u8>> {
        [self.hello.protocols(), self.tls.alpn_protocols.clone()].concat()
    }

    fn begin(&self, found: &Found) -> Option<(Opener, Box<dyn Handshake>)> {
        let opener = (self.means != Means::Stream).then(|| Opener::to(found, self.source))?;
        let tls = Flights::new(self.tls.clone(), self.protocols());
        Some((opener.ok()?, Box::new(tls.ok()?)))
    }

    fn begin_simulated(&self) -> Option<(Opener, Box<dyn Handshake>)> {
        let open = || surroundings::replaced(|it| it.open(&self.address, self.hello))?;
        let (post, tls) = (self.means != Means::Stream).then(open)??;
        Some((Opener::over(Carrier::Simulated(post)), tls))
    }

    /// Anyone can make an opening fail, and only a stream can say why. So it ends with the stream's error, unless the node has no time.
    async fn open(
        &self,
        mut opener: Opener,
        mut tls: Box<dyn Handshake>,
    ) -> io::Result<Box<Connection>> {
        let began = Instant::now();
        let patience = |is_heard: bool| match self.means {
            Means::Either if !is_heard => HEAD_START,
            Means::Datagrams => DIAL_TIMEOUT,
            _ => SILENCE,
        };
        let stream_at = |at| {
            Box::pin(async move {
                sleep_until(at).await;
                self.stream().await
            })
        };
        let mut hello = Some(tls.hello());
        let mut greet = |opener: &mut Opener| {
            hello
                .take()
                .map_or(Ok(()), |it| opener.greet(it, self.repeats))
        };
        let sent = match self.means {
            _ if self.is_wary => opener.tap(),
            Means::Either => opener.tap().and_then(|()| greet(&mut opener)),
            _ => greet(&mut opener),
        };
        if sent.is_err() {
            return self.stream().await;
        }
        let mut dial_at = began + patience(false);
        let mut stream = stream_at(dial_at);
        let welcomed = loop {
            match tokio::select! {
                biased;
                word = opener.hear() => word,
                connection = &mut stream => return connection,
            } {
                Ok(Word::Here(Fitness::Full)) if self.is_wary => dial_at = began + DIAL_TIMEOUT,
                Ok(Word::Here(_)) => match greet(&mut opener) {
                    Ok(()) => dial_at = Instant::now() + patience(true),
                    Err(error) => break Err(error),
                },
                Ok(Word::Welcome(welcome)) => break tls.welcomed(&welcome),
                Err(error) if matches!(Miss::of(&error), Miss::TurnedAway) => return Err(error),
                Err(error) => break Err(error),
            }
            stream = stream_at(dial_at);
        };
        match welcomed {
            Ok((node, keys)) => Ok(Connection::opened(
                opener,
                node,
                &Zeroizing::new(keys),
                tls,
                began.elapsed(),
            )),
            Err(_) if Instant::now() < dial_at => self.stream().await,
            Err(_) => stream.await,
        }
    }

    async fn stream(&self) -> io::Result<Box<Connection>> {
        let began = Instant::now();
        if let Some(dialled) = surroundings::replaced(|it| it.dial(&self.address, self.hello)) {
            let (incarnation, pipe, session) = dialled.await?;
            let mut connection = Connection::new(incarnation, began.elapsed());
            connection.stream = Some(Box::new(BufReader::new(pipe)));
            connection.offered =
                session.map(|(keys, post)| Path::new(&keys, Carrier::Simulated(post)));
            return Ok(connection);
        }
        let tcp = open_tcp(look_up(&self.address).await?, self.source, self.repeats).await?;
        // It closes only what it wants nothing more from, and a reset is one packet where a goodbye is four.
        tcp.set_zero_linger()?;
        let (name, connector) = (
            tcp.peer_addr()?.ip().into(),
            TlsConnector::from(self.tls.clone()),
        );
        let stream = connector
            .with_alpn(self.protocols())
            .connect(name, tcp)
            .await?;
        Connection::over(stream, began.elapsed())
    }
}

/// Taps a node, and waits for ever if it is silent.
pub(in crate::driver) async fn is_well(address: String, source: Option<IpAddr>) -> bool {
    let tap = async {
        let mut opener =
            match surroundings::replaced(|it| it.open(&address, Hello::new(None, Need::Extra))) {
                Some(opened) => Opener::over(Carrier::Simulated(
                    opened.ok_or(io::ErrorKind::Unsupported)?.0,
                )),
                None => Opener::to(&look_up(&address).await?, source)?,
            };
        opener.tap()?;
        opener.hear().await
    };
    matches!(tap.await, Ok(Word::Here(Fitness::Well)))
}

/// A new client dials several nodes at once, and TCP would repeat each dial every second. A crowd's repeats alone can
/// fill the nodes that ignore them, so only its first dial `repeats`.
pub(crate) async fn open_tcp(
    found: Found,
    source: Option<IpAddr>,
    repeats: bool,
) -> io::Result<TcpStream> {
    if repeats {
        return connect(found, source).await;
    }
    let Ok(connected) = tokio::time::timeout(BEFORE_TCP_REPEATS, connect(found, source)).await
    else {
        return std::future::pending().await;
    };
    connected
}

pub(in crate::driver) async fn in_time<T>(
    dial: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(DIAL_TIMEOUT, dial).await?
}

#[tokio::test]
async fn a_further_dial_is_not_repeated_and_keeps_its_place() {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    // With its queue full, Linux drops each further SYN.
    let _queued = TcpStream::connect(address).await.unwrap();
    let make_room = async {
        tokio::time::sleep(BEFORE_TCP_REPEATS + Duration::from_millis(10)).await;
        listener.accept().await.unwrap();
        tokio::time::timeout(3 * BEFORE_TCP_REPEATS, listener.accept()).await
    };
    tokio::select! {
        dialled = open_tcp(look_up(&address.to_string()).await.unwrap(), None, false) => panic!("{dialled:?}"),
        repeated = make_room => assert!(repeated.is_err()),
    }
}
