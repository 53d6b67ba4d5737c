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
    sync::mpsc::UnboundedSender,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_rustls::{TlsConnector, client::TlsStream};
use zeroize::Zeroizing;

use crate::{
    Credential, Error, Trust,
    driver::{self, Connection, Flights, Miss, Opener, Progress, SILENCE, Staying, Wish, Word},
    surroundings::Handshake as _,
};

/// A node has given up on the registry by then, so its ruling, or the plea, was lost.
const RULED_WITHIN: Duration = Duration::from_millis(2200);

/// After so many patiences more, a ruling was probably lost.
const MOST_DOUBTS: usize = 4;
/// For a tap's answer, beyond the handshake's time. A busy machine often stops for nearly as long.
const SLACK: Duration = Duration::from_millis(200);

/// A task that wakes so late has a busy thread, or has been stopped.
pub(super) const LAG: Duration = Duration::from_millis(10);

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
    pub fitness: Fitness,
}

/// A handshake that the node has signed.
pub(super) enum Line {
    Opening(Box<(Opener, Flights, IncarnationId, Zeroizing<Exported>)>),
    Stream(Box<TlsStream<TcpStream>>),
}

/// How far a node has come with a plea.
pub(super) enum Step {
    /// With how long the handshake took.
    Connected(Line, Duration),
    /// It needs a stream.
    Unopened,
    Undialled(io::Error),
    /// It has brought no ruling.
    Unheard(Error),
    /// The registry's own word.
    Ruled(Result<Verdict, Error>, Option<Staying>),
}

impl Tapped {
    pub fn leave(self) {
        if self.hello.is_some() {
            self.opener.leave();
        }
    }
}

impl Hearing {
    pub fn report(&self, progress: Progress) {
        _ = self.stay.as_ref().map(|it| it.0.send(progress));
    }

    /// Its hello follows at `hurry_at`, unless the node has answered or the client lags.
    pub async fn tap(
        self,
        address: String,
        mut hurry_at: Option<Instant>,
    ) -> io::Result<(Box<Tapped>, Duration)> {
        let mut opener = Opener::to(&look_up(&address).await?, self.source)?;
        let (began, mut hello) = (Instant::now(), None);
        opener.tap()?;
        let word = loop {
            tokio::select! {
                biased;
                word = opener.hear() => break word?,
                () = sleep_until(hurry_at.unwrap_or(began)), if hurry_at.is_some() => {
                    if hurry_at.take().is_some_and(|at| at.elapsed() < LAG) {
                        hello = Some(self.greet(&mut opener, Need::Extra)?);
                    }
                }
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

    pub async fn shake_hands(
        self,
        address: String,
        reached: Reached,
        round_trip: Duration,
    ) -> (Step, String) {
        let step = match reached {
            Reached::Tapped(tapped) => match self.open(*tapped, SILENCE + round_trip).await {
                Err(error) if !matches!(Miss::of(&error), Miss::TurnedAway) => Ok(Step::Unopened),
                step => step,
            },
            Reached::Dialled(tcp) => self.connect(tcp, round_trip).await,
        };
        (step.unwrap_or_else(Step::Undialled), address)
    }

    async fn open(&self, tapped: Tapped, patience: Duration) -> io::Result<Step> {
        let Tapped {
            mut opener,
            hello,
            mut welcome,
            ..
        } = tapped;
        let (mut tls, began) = hello.map_or_else(|| self.greet(&mut opener, Need::Only), Ok)?;
        while welcome.is_none() {
            if let Word::Welcome(whole) = timeout(patience, opener.hear()).await?? {
                welcome = Some(whole);
            }
        }
        let (node, keys) = tls.welcomed(&welcome.unwrap_or_default())?;
        let line = Line::Opening((opener, tls, node, keys.into()).into());
        Ok(Step::Connected(line, began.elapsed()))
    }

    async fn connect(&self, tcp: TcpStream, round_trip: Duration) -> io::Result<Step> {
        let began = Instant::now();
        let connector = TlsConnector::from(self.trust.anonymous_tls());
        let name = tcp.peer_addr()?.ip().into();
        let connector = connector.with_alpn(vec![login::ALPN.into()]);
        let line = Line::Stream(connector.connect(name, tcp).await?.into());
        Ok(Step::Connected(line, round_trip + began.elapsed()))
    }

    pub async fn plead(self, address: String, line: Line, took: Duration) -> (Step, String) {
        let step = match line {
            Line::Opening(opening) => self.plead_in_finish(&address, *opening, took).await,
            Line::Stream(stream) => self.plead_on_stream(&address, stream, took).await,
        };
        (step.unwrap_or_else(Step::Unheard), address)
    }

    /// Ends when another node should carry the plea too. While this one is there and has the registry, a copy would only lengthen the replicas' queues.
    pub async fn doubt(self, address: String, patience: Duration, took: Duration) {
        sleep(patience + took).await;
        for _ in 0..MOST_DOUBTS {
            match timeout(took + SLACK, self.clone().tap(address.clone(), None)).await {
                Ok(Ok((tapped, _))) if tapped.fitness != Fitness::CutOff => sleep(patience).await,
                _ => break,
            }
        }
    }

    async fn plead_in_finish(
        &self,
        address: &str,
        (opener, mut tls, node, keys): (Opener, Flights, IncarnationId, Zeroizing<Exported>),
        took: Duration,
    ) -> Result<Step, Error> {
        let explain = |error: io::Error| driver::explain(address, &error);
        if self.trust.petition_key.get().is_none() {
            self.learn_key(address, read(&mut &tls.data()[..]).await.map_err(explain)?)?;
        }
        let ((envelope, petition), wish) = (self.seal()?, Wish::new());
        tls.say(&login::framed(&petition));
        if let Some((_, holder)) = &self.stay {
            let export =
                |bytes, label, context| tls.0.export_keying_material(bytes, label, Some(context));
            let subject = wire::encode(&petition);
            let signed = Proof::to_sign(&subject, export).map_err(failed)?;
            tls.say(&[wish.message(), holder.prove(&[], &signed).map_err(explain)?].concat());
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
            return Ok(Step::Unopened);
        };
        let ruling = wire::decode(&ruling).map_err(|_| forged(address))?;
        Ok(Step::Ruled(verdict_in(ruling, &envelope, address)?, None))
    }

    async fn plead_on_stream(
        &self,
        address: &str,
        mut stream: Box<TlsStream<TcpStream>>,
        handshake: Duration,
    ) -> Result<Step, Error> {
        let explain = |error: io::Error| driver::explain(address, &error);
        if self.trust.petition_key.get().is_none() {
            let key = ask(&mut stream, &Petition::for_key(self.trust.signer), &[]).await;
            self.learn_key(address, key.map_err(explain)?)?;
        }
        let ((envelope, petition), wish) = (self.seal()?, self.stay.as_ref().map(|_| Wish::new()));
        let after = wish.as_ref().map_or(Vec::new(), Wish::message);
        let ruling = ask(&mut stream, &petition, &after).await.map_err(explain)?;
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
