//! Keeps a client's certificate good: logs in or renews early, so that an outage finds it with time in hand.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use kedge_core::{error::Code, login::ALIASES_OID};
use parking_lot::Mutex;
use rand::RngExt;
use tokio::{
    sync::{Notify, mpsc, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
};
use x509_parser::oid_registry::Oid;

use crate::{
    Config, Credential, Error, Notary, Profile,
    config::Setting,
    driver::{self, Command, Kept, Operation, Progress},
    notary::{Errand, Login},
    surroundings::{unix_ms, uptime},
};

/// How often a profile's files are read again for a new credential.
const RELOAD_INTERVAL: Duration = Duration::from_secs(2);
/// How long a new client's requests wait for a renewal that is due.
const FIRST_RENEWAL_PATIENCE: Duration = Duration::from_secs(3);
const FIRST_PAUSE: Duration = Duration::from_millis(200);
/// Between tries while the client has nothing, and so the least between two logins.
const LONGEST_URGENT_PAUSE: Duration = Duration::from_secs(4);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// The least time between two logins that only look for a group with more rights.
const CHOICE_PAUSE: Duration = Duration::from_secs(20);

/// What a client's handles share with the task that keeps its certificate.
#[derive(Default)]
pub(crate) struct Session {
    awaits_login: AtomicBool,
    failure: Mutex<Option<Error>>,
    tried: Notify,
    /// A request was forbidden, perhaps for its certificate's sake.
    doubted: Notify,
    credential: Mutex<Option<Credential>>,
    expires_ms: AtomicU64,
    nears_end_ms: AtomicU64,
    /// For a client that logs in, when its certificate ends, in milliseconds of [`uptime`]. Otherwise 0.
    lapses_ms: AtomicU64,
    /// Until then, connections with a certificate that had ended may still answer.
    moves_until_ms: AtomicU64,
    /// Says that a renewal could not be saved.
    pub unsaved: Mutex<Option<String>>,
}

impl Session {
    pub fn of(credential: &Credential) -> Arc<Self> {
        let session = Arc::<Self>::default();
        session.note(credential);
        session
    }

    /// When to renew. If that is now, requests wait for it, since a short job ends with its last.
    pub fn first_renewal(&self, credential: &Credential) -> Option<u64> {
        let renew_at = renewal_of(credential);
        self.awaits_login.store(is_due(renew_at), Relaxed);
        renew_at
    }

    fn let_requests_go(&self) {
        self.awaits_login.store(false, Relaxed);
        self.tried.notify_waiters();
    }

    /// Also once a login's certificate has ended, which would only be refused.
    pub fn awaits_login(&self) -> bool {
        let has_lapsed = || self.lapses_ms.load(Relaxed) <= uptime().as_millis() as u64;
        self.awaits_login.load(Relaxed) || (self.logs_in() && has_lapsed())
    }

    pub fn logs_in(&self) -> bool {
        self.lapses_ms.load(Relaxed) > 0
    }

    /// Fails at once while the registry refuses the token.
    pub async fn logged_in(&self) -> Result<(), Error> {
        let wait = async {
            loop {
                let tried = self.tried.notified();
                let refusal = self.failure.lock().clone().filter(Error::is_refusal);
                match (self.awaits_login(), refusal) {
                    (false, _) => return Ok(()),
                    (true, Some(refusal)) => return Err(refusal),
                    (true, None) => tried.await,
                }
            }
        };
        timeout(Config::TIMEOUT, wait).await.unwrap_or_else(|_| {
            let slow = || Error::new(Code::Unavailable, "cannot log in: no node answered in time");
            Err(self.failure.lock().clone().unwrap_or_else(slow))
        })
    }

    pub fn doubt(&self, error: &Error) {
        if error.code == Code::Forbidden {
            self.doubted.notify_one();
        }
    }

    /// The refusal of a certificate that has ended says nothing of the next, unless the registry refuses that too.
    pub fn explain(&self, error: Error) -> Error {
        let is_moving = (uptime().as_millis() as u64) < self.moves_until_ms.load(Relaxed);
        let is_refused = self.failure.lock().as_ref().is_some_and(Error::is_refusal);
        let has_lapsed = self.logs_in() && (is_moving || self.awaits_login());
        match error.code == Code::Forbidden && has_lapsed && !is_refused {
            true => Error::new(
                Code::Unavailable,
                format!("it is logging in again, after: {error}"),
            ),
            false => error,
        }
    }

    pub fn expires_ms(&self) -> Option<u64> {
        Some(self.expires_ms.load(Relaxed)).filter(|it| *it > 0)
    }

    /// The newest, once a login or a renewal that is due has ended.
    pub async fn credential(&self) -> Result<Credential, Error> {
        // Under the lock, so that the first login ends this wait even if it comes just now.
        (self.credential.lock().is_none()).then(|| self.awaits_login.store(true, Relaxed));
        self.logged_in().await?;
        let credential = self.credential.lock().clone();
        credential.ok_or_else(|| Error::new(Code::Unavailable, "it has not logged in"))
    }

    pub fn note(&self, credential: &Credential) {
        *self.credential.lock() = Some(credential.clone());
        let term = credential.term();
        (self.nears_end_ms).store(term.map_or(0, |it| it.nears_end_ms()), Relaxed);
        (self.expires_ms).store(term.map_or(0, |it| it.ends_ms), Relaxed);
    }

    pub fn is_ending(&self) -> bool {
        self.expires_ms().is_some() && unix_ms() >= Some(self.nears_end_ms.load(Relaxed))
    }
}

impl Credential {
    /// Whether this certificate is its own, but for its dates: renewals keep the key and the serial number.
    pub fn is_same_issue(&self, der: &[u8]) -> bool {
        let parse = |der| Some(x509_parser::parse_x509_certificate(der).ok()?.1);
        (parse(self.certificate()).zip(parse(der))).is_some_and(|(own, other)| {
            own.raw_serial() == other.raw_serial() && own.public_key() == other.public_key()
        })
    }

    /// If its login chose among groups: how long after that a refusal is a reason to choose again.
    pub fn choice_pause(&self) -> Option<Duration> {
        self.has_aliases().then_some(CHOICE_PAUSE)
    }

    /// Whether its login chose among the elements of a list.
    fn has_aliases(&self) -> bool {
        let is_it = |oid: &Oid<'_>| oid.iter().is_some_and(|it| it.eq(ALIASES_OID));
        (x509_parser::parse_x509_certificate(self.certificate())).is_ok_and(|it| {
            it.1.subject()
                .iter_attributes()
                .any(|it| is_it(it.attr_type()))
        })
    }

    /// The same key with this certificate, if that is a later renewal of its own.
    pub fn renewed_as(&self, der: &[u8]) -> Option<Self> {
        let new = Self(Self::of(der.to_vec().into(), self.0.key.clone()).0, self.1);
        (self.is_same_issue(der) && new.term()?.ends_ms > self.term()?.ends_ms).then_some(new)
    }
}

/// Pauses between tries, which double and are spread by chance.
struct Backoff(Duration);

impl Backoff {
    /// Several more tries fit into what is left of the certificate.
    fn next(&mut self, error: &Error, session: &Session) -> Duration {
        let left_ms = (session.expires_ms().unwrap_or(0)).saturating_sub(unix_ms().unwrap_or(0));
        let longest = Duration::from_millis(left_ms / 4).clamp(LONGEST_URGENT_PAUSE, LONGEST_PAUSE);
        if self.0 == FIRST_PAUSE {
            tracing::warn!("{error}; trying again");
        }
        // A refusal stands until an admin acts.
        let least = if error.code == Code::Forbidden {
            LONGEST_URGENT_PAUSE
        } else {
            FIRST_PAUSE
        };
        self.0 = (2 * self.0).max(least).min(longest);
        self.0.mul_f64(rand::rng().random_range(0.5..1.0))
    }
}

/// Starts the driver, which holds requests until the first login. It ends once the client is dropped.
pub(crate) async fn keep_logged_in(
    login: Login,
    notary: Notary,
    region: Option<String>,
    session: Arc<Session>,
    (commands, receiver): (mpsc::WeakSender<Command>, mpsc::Receiver<Command>),
) {
    let (progress, reports) = mpsc::unbounded_channel();
    let setting = Setting {
        seeds: notary.seeds.clone(),
        trust: notary.trust.clone(),
        tls: notary.trust.anonymous_tls(),
        region,
        source: notary.source,
        timeout: Config::TIMEOUT,
    };
    driver::start_with(Some(reports), setting, receiver);
    let (mut errand, mut backoff) = (Errand::staying(progress), Backoff(FIRST_PAUSE));
    while commands.strong_count() > 0 {
        let began = Instant::now();
        let (credential, by) = match Box::pin(login.trade(&notary, &mut errand)).await {
            Ok((issued, by)) => (issued.credential, by),
            Err(mut error) => {
                error.message.insert_str(0, "cannot log in: ");
                let pause = backoff.next(&error, &session);
                errand.report(Progress::Failed(error.clone()));
                *session.failure.lock() = Some(error);
                session.tried.notify_waiters();
                sleep_until(began + pause).await;
                continue;
            }
        };
        let renew_at = uptime()
            + credential
                .term()
                .map_or(LONGEST_PAUSE, |it| it.renewal_after());
        session.note(&credential);
        let choose_at = credential.choice_pause().map(|it| uptime() + it);
        // Its end is in whole seconds, and counts from before it came.
        let lifetime_ms = credential
            .term()
            .map(|it| it.ends_ms.saturating_sub(it.issued_ms));
        let lapses_ms = lifetime_ms.map_or(u64::MAX, |it| {
            uptime().as_millis() as u64 + it - (it / 4).min(2000)
        });
        if errand.stays() {
            let kept = by.staying.map(|staying| Kept {
                address: by.address.clone(),
                staying,
                credential: credential.clone(),
            });
            errand.report(Progress::Passed(credential, by.address, kept.map(Box::new)));
        } else if let Some(commands) = commands.upgrade() {
            let _ = commands.send(Command::Credential(credential)).await;
        }
        (backoff, errand) = (Backoff(FIRST_PAUSE), Errand::default());
        *session.failure.lock() = None;
        if session.logs_in() && session.awaits_login() {
            let until = uptime() + LONGEST_URGENT_PAUSE;
            (session.moves_until_ms).store(until.as_millis() as u64, Relaxed);
        }
        session.lapses_ms.store(lapses_ms, Relaxed);
        session.let_requests_go();
        await_need(&session, &commands, renew_at, choose_at).await;
    }
}

/// Until it is time to renew, or the cluster turns the certificate away, as when its issuer's key is withdrawn.
/// After a refusal it also ends at `choose_at`, since another of its token's groups may now give more.
async fn await_need(
    session: &Session,
    commands: &mpsc::WeakSender<Command>,
    mut renew_at: Duration,
    choose_at: Option<Duration>,
) {
    let left = |at: Duration| at.saturating_sub(uptime());
    while !left(renew_at).is_zero() {
        sleep(left(renew_at).min(LONGEST_URGENT_PAUSE)).await;
        // Tokio's clock stands still while the machine is suspended.
        let doubt = timeout(
            left(renew_at).min(LONGEST_PAUSE),
            session.doubted.notified(),
        )
        .await;
        let Some(commands) = commands.upgrade() else {
            return;
        };
        if doubt.is_ok() {
            renew_at = choose_at.map_or(renew_at, |it| it.min(renew_at));
            let (caller, answer) = oneshot::channel();
            let _ = commands.send(Command::call(Operation::Ping, caller)).await;
            if matches!(answer.await, Ok(Err(error)) if error.code == Code::Forbidden) {
                return;
            }
        }
    }
}

/// A file that is unusable, perhaps only half written, leaves the old credential in place.
pub(crate) async fn follow_files(
    profile: Profile,
    (config, mut renew_at): (Config, Option<u64>),
    session: Arc<Session>,
    commands: mpsc::WeakSender<Command>,
) {
    let Config {
        seeds,
        trust,
        source,
        credential: mut on_disk,
        ..
    } = config;
    let (profile, notary) = (
        Arc::new(profile),
        Notary {
            seeds,
            trust,
            source,
        },
    );
    let (mut current, mut warned, mut backoff) = (on_disk.clone(), false, Backoff(FIRST_PAUSE));
    let mut errand = Errand::default();
    if session.awaits_login() {
        let renewed = timeout(
            FIRST_RENEWAL_PATIENCE,
            renew((&notary, &mut errand), &profile, &current, &session),
        )
        .await;
        if let Ok(Ok(renewed)) = renewed {
            (renew_at, current) = (renewal_of(&renewed), renewed);
            take_up(&current, &session, &commands).await;
        }
        session.let_requests_go();
    }
    loop {
        sleep(RELOAD_INTERVAL).await;
        let files = profile.clone();
        let read = tokio::task::spawn_blocking(move || files.reloaded()?.read_credential()).await;
        let (Ok(read), true) = (read, commands.strong_count() > 0) else {
            return;
        };
        let already_warned = std::mem::replace(&mut warned, read.is_err());
        current = match read {
            Ok(credential) if credential != on_disk => {
                on_disk = credential.clone();
                // A tool may have put back the certificate that this one was renewed from.
                if credential == current || credential.renewed_as(current.certificate()).is_some() {
                    continue;
                }
                credential
            }
            Err(error) if !already_warned => {
                tracing::warn!("keeping the old credential: {error}");
                continue;
            }
            _ if is_due(renew_at) => {
                match renew((&notary, &mut errand), &profile, &current, &session).await {
                    Ok(renewed) => renewed,
                    Err(error) => {
                        let pause = backoff.next(&error, &session);
                        renew_at = unix_ms().map(|now| now + pause.as_millis() as u64);
                        continue;
                    }
                }
            }
            _ => continue,
        };
        tracing::info!("moving to a new credential");
        errand = Errand::default();
        (renew_at, backoff) = (renewal_of(&current), Backoff(FIRST_PAUSE));
        take_up(&current, &session, &commands).await;
    }
}

async fn take_up(new: &Credential, session: &Session, commands: &mpsc::WeakSender<Command>) {
    session.note(new);
    if let Some(commands) = commands.upgrade() {
        let _ = commands.send(Command::Credential(new.clone())).await;
    }
}

fn is_due(renew_at: Option<u64>) -> bool {
    renew_at.is_some_and(|at| Some(at) <= unix_ms())
}

async fn renew(
    (notary, errand): (&Notary, &mut Errand),
    profile: &Arc<Profile>,
    old: &Credential,
    session: &Session,
) -> Result<Credential, Error> {
    let renewed = notary.renew_on(errand, old).await.map_err(|mut error| {
        error
            .message
            .insert_str(0, "cannot renew the certificate: ");
        error
    })?;
    *errand = Errand::default();
    let (profile, saved) = (profile.clone(), renewed.clone());
    if let Ok(Err(error)) =
        tokio::task::spawn_blocking(move || profile.reloaded()?.save_renewed(&saved)).await
    {
        let warning =
            format!("the renewed certificate lasts only until this process ends: {error}");
        tracing::warn!("{warning}");
        *session.unsaved.lock() = Some(warning);
    }
    Ok(renewed)
}

/// In Unix time.
fn renewal_of(credential: &Credential) -> Option<u64> {
    let term = credential.term().filter(|it| it.is_renewable)?;
    Some(term.issued_ms + term.renewal_after().as_millis() as u64)
}

#[test]
fn no_pause_outlasts_the_certificate() {
    let (session, mut backoff) = (Session::default(), Backoff(LONGEST_PAUSE));
    (session.expires_ms).store(unix_ms().unwrap() + 20_000, Relaxed);
    let pause = backoff.next(&Error::new(Code::Unavailable, "it is down"), &session);
    assert!(pause <= Duration::from_secs(5));
}

#[test]
fn only_the_registry_refuses_a_client_whose_login_has_lapsed() {
    let session = Session::default();
    let code = || session.explain(Error::new(Code::Forbidden, "expired")).code;
    assert_eq!(code(), Code::Forbidden);
    session.lapses_ms.store(1, Relaxed);
    assert_eq!(code(), Code::Unavailable);
    *session.failure.lock() = Some(Error::new(Code::Forbidden, "revoked"));
    assert_eq!(code(), Code::Forbidden);
}
