//! The client, behind whichever caches were asked for.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use hyper::http::request::Parts;
use kedge_client::{
    Action, Client, Code, Condition, DeriveRequest, Error, Key, KeyChange, KeyInfo, Reason,
    RequestId, Secret, Which, Write, Written,
};
use kedge_core::{
    ids::Hash,
    limits::IDEMPOTENCY_WINDOW,
    query::{History, Values},
    revise::Revise,
};
use kedge_vault::KnownKey;
use tokio::{
    sync::{Mutex, OwnedMutexGuard, watch},
    time::{Instant, timeout},
};

use crate::{
    cache::Cache,
    doubts::Doubts,
    guesses::Guesses,
    repeats::{CallId, Repeats},
    socket::Stream,
    token,
};

/// At most 64 MiB of the longest keys.
const CACHED_KEYS: usize = 65_536;
/// At most 256 MiB of the longest values.
const CACHED_SECRETS: usize = 4096;
/// An encryption by an alias would otherwise wait for the registry each time. AWS's aliases lag too.
const ALIAS_LIFETIME: Duration = Duration::from_secs(1);
const CACHED_ALIASES: usize = 4096;
/// After this a patch goes ahead without one.
const LONGEST_WAIT_FOR_TURN: Duration = Duration::from_secs(30);
/// A `Date` this close to the agent's time is taken to come from the same clock.
const SAME_CLOCK_S: u64 = 2;

/// How long answers may be reused. By default, none is.
#[derive(Debug, Clone, Copy, Default)]
pub struct Caching {
    pub keys: Option<Duration>,
    pub secrets: Option<Duration>,
}

/// When the patch whose turn it was last found the cluster unavailable.
type Outage = Option<(Instant, Error)>;

pub(crate) struct Turn(Option<OwnedMutexGuard<Outage>>);

impl Turn {
    /// Passes an outage on to the patches that wait.
    pub fn share<T>(&mut self, read: Result<T, Error>) -> Result<T, Error> {
        if let (Err(error), Some(outage)) = (&read, &mut self.0)
            && error.code == Code::Unavailable
            && error.reason != Some(Reason::ClocksDisagree)
        {
            **outage = Some((Instant::now(), error.clone()));
        }
        read
    }
}

#[derive(Clone)]
pub(crate) struct Backend {
    pub client: Client,
    /// The caller's own `Date`.
    date_ms: Option<u64>,
    /// With how many writes this request has begun.
    pub call: Option<(CallId, Arc<AtomicUsize>)>,
    names_app: bool,
    caller: Option<Stream>,
    pub repeats: Arc<Repeats>,
    keys: Cached<Hash, Key>,
    secrets: Cached<String, Secret>,
    histories: Cached<String, Option<History>>,
    aliases: Arc<Cache<String, Option<String>>>,
    pub guesses: Arc<Guesses>,
    turns: Arc<parking_lot::Mutex<HashMap<String, Weak<Mutex<Outage>>>>>,
    doubts: Arc<Doubts>,
    stopped: watch::Receiver<bool>,
}

type Cached<K, V> = Option<Arc<Cache<K, V>>>;

impl Backend {
    pub fn new(
        client: Client,
        caching: Caching,
        repeats: Repeats,
        stopped: watch::Receiver<bool>,
    ) -> Self {
        let caches = caching.secrets.map(|lifetime| {
            // Like a plain read, it keeps no absence.
            let of_history = |it: &Option<History>| {
                let history = it.as_ref()?;
                (history.revisions.last()?.value.as_ref()).map(|_| history.version)
            };
            let secrets = Cache::<String, Secret>::of_versions(lifetime, CACHED_SECRETS, |it| {
                Some(it.version)
            });
            let histories = Cache::<String, _>::of_versions(lifetime, CACHED_SECRETS, of_history);
            (Arc::new(secrets), Arc::new(histories))
        });
        if let Some((secrets, histories)) = caches.clone() {
            client.observe(move |it| {
                secrets.note(it);
                histories.note(it);
            });
        }
        let (secrets, histories) = caches.unzip();
        let of_target = |it: &Option<String>| it.as_ref().map(|_| 0);
        Self {
            client,
            date_ms: None,
            call: None,
            names_app: false,
            caller: None,
            repeats: repeats.into(),
            keys: (caching.keys).map(|lifetime| Cache::new(lifetime, CACHED_KEYS).into()),
            secrets,
            histories,
            stopped,
            aliases: Cache::of_versions(ALIAS_LIFETIME, CACHED_ALIASES, of_target).into(),
            guesses: Default::default(),
            turns: Default::default(),
            doubts: Default::default(),
        }
    }

    /// All of its steps are for one app: the one that it names, or that of its first step or attempt.
    pub fn for_request(&self, head: &Parts, id: Option<RequestId>, caller: &Stream) -> Self {
        let (mut backend, app) = (self.clone(), kedge_api::app::meant(&head.headers));
        let call = CallId::of(head);
        (backend.call, backend.caller) =
            (call.map(|it| (it, Arc::default())), Some(caller.clone()));
        backend.names_app = app.is_some();
        // One write would otherwise apply in both apps.
        let first = call.and_then(|it| self.repeats.first(it));
        backend.client = match (app, first) {
            (None, Some(first)) => self.client.for_app_of(&first),
            _ => self.client.for_one_app(app),
        };
        if let Some(id) = id {
            backend.client = backend.client.with_request_id(id);
        }
        backend
    }

    /// For a request that may tell its caller's time, which then goes to the cluster in place of the agent's.
    pub fn dated(self, date_ms: Option<u64>) -> Self {
        Self {
            client: self.client.dated(date_ms),
            date_ms,
            ..self
        }
    }

    /// Only the agent's clock has had its veto over what is cached, so a caller with another time asks anew.
    fn may_share_reads(&self) -> bool {
        (self.date_ms).is_none_or(|it| token::now_s().abs_diff(it / 1000) <= SAME_CLOCK_S)
    }

    async fn cached<K: std::hash::Hash + Eq + Clone, V: Clone, E>(
        &self,
        cache: &Cache<K, V>,
        key: K,
        fetch: impl Future<Output = Result<V, E>>,
    ) -> Result<V, E> {
        let app = self.client.app_changes();
        cache
            .get_or((app, key), || self.client.stays_app(app), fetch)
            .await
    }

    /// It fetches an ageing value anew beside its answer, so that a steady caller never waits.
    async fn kept_fresh<V: Clone + Send + 'static, F>(
        &self,
        cache: &Arc<Cache<String, V>>,
        name: &str,
        fetch: impl Fn(Client, String) -> F,
    ) -> Result<V, Error>
    where
        F: Future<Output = Result<V, Error>> + Send + 'static,
    {
        let (app, fetch) = (self.client.app_changes(), || {
            fetch(self.client.clone(), name.into())
        });
        let value = self
            .cached(cache, name.into(), async { fetch().await })
            .await?;
        if cache.begin_renewal((app, name)) {
            let (cache, name, fetch) = (cache.clone(), name.to_owned(), fetch());
            tokio::spawn(async move {
                let renewed = cache.get_or((app, name.clone()), || false, fetch).await;
                // In an outage the old value serves to its end.
                if renewed.is_err_and(|it| !matches!(it.code, Code::Unavailable | Code::Overloaded))
                {
                    cache.invalidate(&name);
                }
            });
        }
        Ok(value)
    }

    fn is_awaited(&self) -> impl Fn() -> bool + use<> {
        let caller = self.caller.clone();
        move || caller.as_ref().is_none_or(Stream::is_open)
    }

    pub async fn derive(&self, request: &DeriveRequest<'_>) -> Result<Key, Error> {
        let fetch = self.client.derive_request(request);
        match &self.keys {
            Some(keys) if request.generation != kedge_client::NEWEST => {
                // A new policy may have retired its generation, or taken the right to it.
                let key = Hash::of("kedge cached key", &(request, self.client.epoch()));
                self.cached(keys, key, fetch).await
            }
            _ => fetch.await,
        }
    }

    pub async fn get(&self, name: &str, which: Which) -> Result<Secret, Error> {
        match &self.secrets {
            Some(secrets) if which == Which::Current && self.may_share_reads() => {
                let fetch = |client: Client, name: String| async move {
                    client.get_version(&name, which).await
                };
                self.kept_fresh(secrets, name, fetch).await
            }
            _ => self.client.get_version(name, which).await,
        }
    }

    pub async fn history(&self, name: &str, values: Values) -> Result<Option<History>, Error> {
        match &self.histories {
            Some(histories) if values == Values::Newest && self.may_share_reads() => {
                let fetch = |client: Client, name: String| async move {
                    client.history(&name, values).await
                };
                self.kept_fresh(histories, name, fetch).await
            }
            _ => self.client.history(name, values).await,
        }
    }

    /// The name of the key that an alias points to, as `fetch` found it a moment ago.
    pub async fn recent_target<F>(
        &self,
        alias: &str,
        fetch: impl Fn(Client, String) -> F,
    ) -> Result<Option<String>, Error>
    where
        F: Future<Output = Result<Option<String>, Error>> + Send + 'static,
    {
        self.kept_fresh(&self.aliases, alias, fetch).await
    }

    /// It is [known](Self::known_key) from then on.
    pub async fn key(&self, name: &str) -> Result<KeyInfo, Error> {
        let app = self.client.app_changes();
        let info = self.client.key(name).await;
        let known = info.as_ref().ok().and_then(KnownKey::of);
        self.guesses.keys.set((app, name.into()), known);
        info
    }

    pub fn known_key(&self, name: &str) -> Option<KnownKey> {
        let app = self.client.app_changes();
        let known = self.guesses.keys.get(&(app, name.into()));
        known.filter(|_| self.client.stays_app(app))
    }

    /// Patches of one secret that run together would make each other start over. Those that wait share an outage's error.
    pub async fn turn_to_patch(&self, name: &str) -> Result<Turn, Error> {
        let came = Instant::now();
        let line = {
            let mut turns = self.turns.lock();
            turns.retain(|_, it| it.strong_count() > 0);
            let line: Arc<_> = turns.get(name).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(name.into(), Arc::downgrade(&line));
            line
        };
        let mut stopped = self.stopped.clone();
        let turn = tokio::select! {
            biased;
            turn = timeout(LONGEST_WAIT_FOR_TURN, line.lock_owned()) => turn.ok(),
            _ = stopped.wait_for(|it| *it) => {
                return Err(Error::new(Code::Unavailable, "the agent is stopping; try again"));
            }
        };
        match turn.as_deref() {
            Some(Some((at, error))) if came < *at => Err(error.clone()),
            _ => Ok(Turn(turn)),
        }
    }

    /// For writes that are built from a read. The sequencer knows their repeats by `call`, which is what was asked for.
    pub fn known_by(&self, call: &impl serde::Serialize) -> Self {
        let mut clone = self.clone();
        clone.client = (clone.client).for_call(Hash::of("kedge agent call", call).truncated());
        clone
    }

    /// See [`Doubts::settle`].
    pub async fn settle(&self, name: &str) -> Result<(), Error> {
        self.doubts.settle(&self.client, name).await
    }

    /// Returns the number of the key's newest version.
    pub async fn change_key(&self, name: &str, change: KeyChange) -> Result<u32, Error> {
        let written = self.write(Write::new(name, Action::Key(change), Condition::Always));
        Ok(written.await?.added.map_or(0, |it| it.number as u32))
    }

    pub async fn revise(&self, name: &str, revise: Revise) -> Result<Written, Error> {
        let write = Write::new(name, Action::Revise(revise), Condition::Always);
        self.write(write).await
    }

    /// Even a refused write clears the caches, so that its author next reads the current version.
    pub async fn write(&self, write: Write) -> Result<Written, Error> {
        // The caller's own date tells whether its key may have been forgotten.
        let date_ms = self.date_ms.filter(|_| write.idempotency_key.is_some());
        let age_s = date_ms.map_or(0, |it| token::now_s().saturating_sub(it / 1000));
        let caches = self.secrets.as_ref().zip(self.histories.as_ref());
        let names = kedge_core::audit::Verb::each(&write).map(|(_, name)| name.to_owned());
        let cached = caches.map(|caches| (caches, Vec::from_iter(names)));
        // Its next write would otherwise be sent in vain.
        self.guesses.documents.take(&write.name);
        self.guesses.versions.take(&write.name);
        let alias = matches!(write.action, Action::LabelKey { .. }).then(|| write.name.clone());
        let client = self.client.awaited_while(self.is_awaited()).for_one_write();
        let send = |write, nonce| client.write_under(write, Some(nonce));
        let written = async {
            if let Some((call, writes)) = &self.call {
                (self
                    .repeats
                    .begin_write(*call, &self.client, self.names_app))
                .await?;
                writes.fetch_add(1, Relaxed);
            }
            (self
                .doubts
                .write(&self.client, write, send, self.is_awaited()))
            .await
        };
        let written = match written.await {
            Err(error)
                if error.code == Code::Unavailable && age_s >= IDEMPOTENCY_WINDOW.as_secs() =>
            {
                Err(error.in_doubt(
                    "its `Date` is so old that an earlier attempt may have left no trace",
                ))
            }
            written => written,
        };
        let may_yet_apply = (written.as_ref()).is_err_and(|it| it.code == Code::OutcomeUnknown);
        if let Some(alias) = alias {
            self.aliases.invalidate(&alias);
        }
        if let Some(((secrets, histories), names)) = cached {
            for name in names {
                // Nothing tells when such a write applies, and no clock bounds that.
                if may_yet_apply {
                    secrets.bar(&name);
                    histories.bar(&name);
                } else {
                    secrets.invalidate(&name);
                    histories.invalidate(&name);
                }
            }
        }
        written
    }
}

#[tokio::test]
async fn one_callers_veto_is_not_passed_on_as_an_outage() {
    for (reason, is_shared) in [(None, true), (Some(Reason::ClocksDisagree), false)] {
        let line = Arc::<Mutex<Outage>>::default();
        let mut error = Error::new(Code::Unavailable, "refused");
        error.reason = reason;
        let _ = Turn(Some(line.clone().lock_owned().await)).share::<()>(Err(error));
        assert_eq!(line.lock().await.is_some(), is_shared);
    }
}
