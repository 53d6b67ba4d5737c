//! One node carries a plea: in an opening, or on a stream.

use std::{future::poll_fn, io, net::IpAddr, sync::Arc, task::Poll, time::Duration};

use kedge_core::{
    error::Code,
    frames::datagram::{Exported, opening::Fitness},
    hello::{Hello, Need},
    ids::IncarnationId,
    login::{self, Envelope, MAX_MESSAGE_BYTES, Petition, Plea, Proof, Ruling, Verdict},
    wire,
};
use kedge_sockets::look_up;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use zeroize::Zeroizing;

use super::race::LAG;
use crate::{
    Credential, Error, Trust,
    driver::{Connection, Flights, Opener, Progress, SILENCE, Staying, Wish, Word, open_tcp},
    surroundings::Handshake as _,
};

/// A node has given up on the registry by then, so its ruling, or the plea, was lost.
const RULED_WITHIN: Duration = Duration::from_millis(2200);

/// After so many patiences more, a ruling was probably lost.
const MOST_DOUBTS: usize = 4;
/// For a tap's answer, beyond the handshake's time. A busy machine often stops for nearly as long.
const SLACK: Duration = Duration::from_millis(200);

pub(super) type MakePlea = Arc<dyn Fn(&Envelope) -> Result<Plea, Error> + Send + Sync>;

#[derive(Clone)]
pub(super) struct Hearing {
    pub trust: Arc<Trust>,
    pub source: Option<IpAddr>,
    pub plea: MakePlea,
    /// If the client stays: its driver, and the key that is to be certified.
    pub stay: Option<(UnboundedSender<Progress>, Credential)>,
}

pub(super) enum Reached {
    Tapped(Box<Tapped>),
    Dialled(TcpStream),
}

/// A node that has answered a tap.
pub(super) struct Tapped {
    opener: Opener,
    /// Once its hello has left, and when that was.
    hello: Option<(Flights, Instant)>,
    /// If that came first.
    welcome: Option<Vec<u8>>,
    fitness: Fitness,
}

/// A handshake that the node has signed.
pub(super) enum Line {
    Opening(Box<(Opener, Flights, IncarnationId, Zeroizing<Exported>)>),
    Stream(Box<TlsStream<TcpStream>>),
}

/// For a tap that has had no answer.
pub(super) enum Urge {
    Tap,
    /// With when it was asked for. It stays unsent if the client lags.
    Hello(Instant),
}

/// How far a way has come with a plea.
pub(super) enum Step {
    /// With its round trip.
    Reached(Reached, Duration),
    /// With how long the handshake took.
    Shaken(Line, Duration),
    /// Another way should carry the plea too.
    Doubted,
    Broke(io::Error),
    /// The node has answered, but with no ruling.
    Unheard(Error),
    /// The registry's own word.
    Ruled(Result<Verdict, Error>, Option<Staying>),
}

impl From<io::Error> for Step {
    fn from(error: io::Error) -> Self {
        Self::Broke(error)
    }
}

impl From<Error> for Step {
    fn from(error: Error) -> Self {
        Self::Unheard(error)
    }
}

impl Reached {
    pub fn fitness(&self) -> Fitness {
        match self {
            Self::Tapped(tapped) => tapped.fitness,
            Self::Dialled(_) => Fitness::Well,
        }
    }

    pub fn leave(self) {
        if let Self::Tapped(tapped) = self
            && tapped.hello.is_some()
        {
            tapped.opener.leave();
        }
    }
}

impl Hearing {
    pub fn report(&self, progress: Progress) {
        _ = self.stay.as_ref().map(|it| it.0.send(progress));
    }

    pub async fn reach_by_tap(self, address: String, urges: UnboundedReceiver<Urge>) -> Step {
        let tapped = self.tap(&address, urges).await;
        tapped.map_or_else(Step::Broke, |(it, took)| {
            Step::Reached(Reached::Tapped(it), took)
        })
    }

    pub async fn dial(self, address: String, repeats: bool) -> Step {
        let dial = async {
            let (found, began) = (look_up(&address).await?, Instant::now());
            let tcp = open_tcp(found, self.source, repeats).await?;
            Ok(Step::Reached(Reached::Dialled(tcp), began.elapsed()))
        };
        dial.await.unwrap_or_else(Step::Broke)
    }

    async fn tap(
        &self,
        address: &str,
        mut urges: UnboundedReceiver<Urge>,
    ) -> io::Result<(Box<Tapped>, Duration)> {
        let mut opener = Opener::to(&look_up(address).await?, self.source)?;
        let (began, mut hello) = (Instant::now(), None);
        opener.tap()?;
        let word = loop {
            tokio::select! {
                biased;
                word = opener.hear() => break word?,
                Some(urge) = urges.recv() => match urge {
                    Urge::Tap => opener.tap()?,
                    Urge::Hello(at) if at.elapsed() < LAG => {
                        hello = Some(self.greet(&mut opener, Need::Extra)?);
                    }
                    Urge::Hello(_) => {}
                },
            }
        };
        let (fitness, welcome) = match word {
            Word::Here(fitness) => (fitness, None),
            Word::Welcome(welcome) => (Fitness::Well, Some(welcome)),
        };
        let tapped = Tapped {
            opener,
            hello,
            welcome,
            fitness,
        };
        Ok((tapped.into(), began.elapsed()))
    }

    fn greet(&self, opener: &mut Opener, need: Need) -> io::Result<(Flights, Instant)> {
        let mut protocols = Hello::new(None, need).protocols();
        protocols.push(login::ALPN.into());
        if self.trust.petition_key.get().is_none() {
            protocols.push(login::key_offer(self.trust.signer));
        }
        let mut tls = Flights::new(self.trust.anonymous_tls(), protocols)?;
        // A hurried one may be in a queue, with five others.
        opener.greet(tls.hello(), need == Need::Only)?;
        Ok((tls, Instant::now()))
    }

    pub async fn shake_hands(self, reached: Reached, round_trip: Duration) -> Step {
        let step = match reached {
            Reached::Tapped(tapped) => self.open(*tapped, SILENCE + round_trip).await,
            Reached::Dialled(tcp) => self.connect(tcp, round_trip).await,
        };
        step.unwrap_or_else(Step::Broke)
    }

    async fn open(&self, tapped: Tapped, patience: Duration) -> io::Result<Step> {
        let Tapped {
            mut opener,
            hello,
            mut welcome,
            ..
        } = tapped;
        let (mut tls, began) = hello.map_or_else(|| self.greet(&mut opener, Need::Only), Ok)?;
        // A hurried hello has gone only once.
        opener.keep_greeting();
        while welcome.is_none() {
            if let Word::Welcome(whole) = timeout(patience, opener.hear()).await?? {
                welcome = Some(whole);
            }
        }
        let (node, keys) = tls.welcomed(&welcome.unwrap_or_default())?;
        let line = Line::Opening((opener, tls, node, keys.into()).into());
        Ok(Step::Shaken(line, began.elapsed()))
    }

    async fn connect(&self, tcp: TcpStream, round_trip: Duration) -> io::Result<Step> {
        let began = Instant::now();
        let connector = TlsConnector::from(self.trust.anonymous_tls());
        let name = tcp.peer_addr()?.ip().into();
        let connector = connector.with_alpn(vec![login::ALPN.into()]);
        let line = Line::Stream(connector.connect(name, tcp).await?.into());
        Ok(Step::Shaken(line, round_trip + began.elapsed()))
    }

    pub async fn plead(self, address: String, line: Line, took: Duration) -> Step {
        let step = match line {
            Line::Opening(opening) => self.plead_in_finish(&address, *opening, took).await,
            Line::Stream(stream) => self.plead_on_stream(&address, stream, took).await,
        };
        step.unwrap_or_else(|it| it)
    }

    /// Ends when another node should carry the plea too. While this one is there and has the registry, a copy would only lengthen the replicas' queues.
    pub async fn doubt(self, address: String, patience: Duration, took: Duration) -> Step {
        sleep(patience + took).await;
        for _ in 0..MOST_DOUBTS {
            match timeout(took + SLACK, self.tap(&address, unbounded_channel().1)).await {
                Ok(Ok((tapped, _))) if tapped.fitness != Fitness::CutOff => sleep(patience).await,
                _ => break,
            }
        }
        Step::Doubted
    }

    async fn plead_in_finish(
        &self,
        address: &str,
        (opener, mut tls, node, keys): (Opener, Flights, IncarnationId, Zeroizing<Exported>),
        took: Duration,
    ) -> Result<Step, Step> {
        if self.trust.petition_key.get().is_none() {
            self.learn_key(address, read(&mut &tls.data()[..]).await?)?;
        }
        let ((envelope, petition), wish) = (self.seal()?, Wish::new());
        tls.say(&login::framed(&petition));
        if let Some((_, holder)) = &self.stay {
            let export =
                |bytes, label, context| tls.0.export_keying_material(bytes, label, Some(context));
            let subject = wire::encode(&petition);
            let signed = Proof::to_sign(&subject, export).map_err(failed)?;
            tls.say(&[wish.message(), holder.prove(&[], &signed)?].concat());
        }
        let mut connection = Connection::opened(opener, node, &keys, Box::new(tls), took);
        let (ruling, mut own) = (connection.ruling(), None);
        match &self.stay {
            Some(_) => self.report(Progress::Opened(address.into(), connection, wish.challenge)),
            None => own = Some(connection),
        }
        let serve = poll_fn(|cx| {
            if let Some(connection) = &mut own {
                let flushed = connection.poll_flush(cx);
                if matches!(flushed, Poll::Ready(Err(_))) || connection.poll_read(cx).is_ready() {
                    own = None;
                }
            }
            Poll::<()>::Pending
        });
        let ruling = tokio::select! {
            ruling = timeout(RULED_WITHIN + took, ruling) => ruling,
            () = serve => unreachable!("it never ends"),
        };
        let Ok(Ok(ruling)) = ruling else {
            return Err(Step::Broke(io::ErrorKind::TimedOut.into()));
        };
        let ruling = wire::decode(&ruling).map_err(|_| forged(address))?;
        Ok(Step::Ruled(verdict_in(ruling, &envelope, address)?, None))
    }

    async fn plead_on_stream(
        &self,
        address: &str,
        mut stream: Box<TlsStream<TcpStream>>,
        handshake: Duration,
    ) -> Result<Step, Step> {
        if self.trust.petition_key.get().is_none() {
            let key = ask(&mut stream, &Petition::for_key(self.trust.signer), &[]).await;
            self.learn_key(address, key?)?;
        }
        let ((envelope, petition), wish) = (self.seal()?, self.stay.as_ref().map(|_| Wish::new()));
        let after = wish.as_ref().map_or(Vec::new(), Wish::message);
        let ruling = ask(&mut stream, &petition, &after).await?;
        let staying = wish.map(|wish| Staying {
            stream,
            handshake,
            wish,
        });
        Ok(Step::Ruled(
            verdict_in(ruling, &envelope, address)?,
            staying,
        ))
    }

    fn learn_key(&self, address: &str, ruling: Ruling) -> Result<(), Error> {
        match ruling {
            Ruling::Key(key) => {
                // † Or a node that was broken into could have the token sealed to itself.
                let key = key.verify(&self.trust.registry, &self.trust.cluster);
                let key = *key.map_err(|_| forged(address))?;
                self.trust.petition_key.get_or_init(|| key);
                Ok(())
            }
            Ruling::Unheard(error) => Err(error.into()),
            _ => Err(forged(address)),
        }
    }

    fn seal(&self) -> Result<(Envelope, Petition), Error> {
        let key = self.trust.petition_key.get().expect("it has been learnt");
        let envelope = Envelope::new(&mut rand::rng());
        let petition = envelope.seal_plea(&(self.plea)(&envelope)?, key, &mut rand::rng());
        Ok((envelope, petition.map_err(failed)?))
    }
}

/// The inner result is the registry's own word.
fn verdict_in(
    ruling: Ruling,
    envelope: &Envelope,
    address: &str,
) -> Result<Result<Verdict, Error>, Error> {
    match ruling {
        Ruling::Sealed { salt, verdict, .. } => {
            let verdict = envelope.open_verdict(&salt, &verdict);
            Ok(verdict.ok_or_else(|| forged(address))?.map_err(Into::into))
        }
        Ruling::Unheard(error) => Err(error.into()),
        _ => Err(forged(address)),
    }
}

/// `after` is sent with the petition.
async fn ask(
    stream: &mut TlsStream<TcpStream>,
    petition: &Petition,
    after: &[u8],
) -> io::Result<Ruling> {
    let message = [&login::framed(petition), after].concat();
    stream.write_all(&message).await?;
    stream.flush().await?;
    read(stream).await
}

async fn read(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Ruling> {
    let mut bytes = vec![0; (stream.read_u32().await? as usize).min(MAX_MESSAGE_BYTES)];
    stream.read_exact(&mut bytes).await?;
    wire::decode(&bytes).map_err(io::Error::other)
}

fn forged(address: &str) -> Error {
    failed(format!("{address:?}: its answer is not the registry's"))
}

pub(super) fn failed(why: impl ToString) -> Error {
    Error::new(Code::Unavailable, why.to_string())
}
