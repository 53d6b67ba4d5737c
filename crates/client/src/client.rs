//! The handle through which a program makes requests.

use std::sync::{
    Arc, OnceLock,
    atomic::{
        AtomicU64,
        Ordering::{Relaxed, SeqCst},
    },
};

use bytes::Bytes;
use kedge_core::{
    derive::DeriveRequest,
    error::Code,
    format::Format,
    frames::{Page, Which},
    limits,
    log::Settings,
    query::{Found, History, Query, Secrets, Selection, Values},
    trace::RequestId,
    write::{Action, Condition, Outcome, Write},
};
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use crate::{
    Credential, Error, Key, Keys, Listing, Login, Notary, Profile, ProfileError, Secret, Status,
    Written,
    config::Config,
    driver::{self, Answer, Asker, Command, Derive, Learnt, Operation, SharedNonce, Sighting},
    pin,
    renewal::{self, Session},
    sightings,
    surroundings::uptime,
};

/// Cheap to clone, and made to be shared. Its connections close when the last clone is dropped.
///
/// Dropping a request's future abandons it; a write may still be applied.
#[derive(Clone)]
pub struct Client {
    commands: mpsc::Sender<Command>,
    pub(crate) session: Arc<Session>,
    /// The version of its last change to a named key.
    changed_keys: Arc<AtomicU64>,
    /// How many of its writes are not known to have been refused.
    writes: Arc<AtomicU64>,
    pub(crate) learnt: Arc<Learnt>,
    pub(crate) asker: Asker,
}

impl Client {
    /// Returns at once and connects in the background, on the current Tokio runtime.
    pub fn new(config: Config) -> Self {
        let session = Session::of(&config.credential);
        Self::over(driver::spawn(config), session)
    }

    /// Like [`Client::new`], and keeps its certificate good: it logs in, or renews a renewable one, or
    /// takes up a new one whenever the profile's files hold it.
    pub fn from_profile(profile: &Profile) -> Result<Self, ProfileError> {
        if let Some(login) = profile.resolved_login() {
            return Ok(Self::logging_in(
                login,
                profile.notary()?,
                profile.region.clone(),
            ));
        }
        let config = profile.config()?;
        let ((commands, receiver), session) = (driver::channel(), Session::of(&config.credential));
        let renew_at = session.first_renewal(&config.credential);
        let (profile, weak) = (profile.clone(), commands.downgrade());
        let client = Self::over(commands, session.clone());
        tokio::spawn(async move {
            let config = pin::start(&profile, config, (weak.clone(), receiver)).await;
            renewal::follow_files(profile, (config, renew_at), session, weak).await
        });
        Ok(client)
    }

    fn over(commands: mpsc::Sender<Command>, session: Arc<Session>) -> Self {
        let learnt = Arc::<Learnt>::default();
        // The channel is new, and so has room.
        let _ = commands.try_send(Command::Share(learnt.clone()));
        Self {
            learnt,
            asker: Asker::default(),
            commands,
            session,
            changed_keys: Arc::default(),
            writes: Arc::default(),
        }
    }

    /// Returns at once. Requests wait for the first login.
    pub fn logging_in(login: Login, notary: Notary, region: Option<String>) -> Self {
        let ((commands, receiver), session) = (driver::channel(), Arc::<Session>::default());
        let channel = (commands.downgrade(), receiver);
        tokio::spawn(renewal::keep_logged_in(
            login,
            notary,
            region,
            session.clone(),
            channel,
        ));
        Self::over(commands, session)
    }

    /// Rises before any answer that is for another app than the one before, so that a cache can tell.
    #[doc(hidden)]
    pub fn app_changes(&self) -> u64 {
        self.learnt.app_changes.load(SeqCst)
    }

    /// For an answer from a cache. Whether the client has not changed since it had so many
    /// [changes of app](Self::app_changes), and this clone may be that app, which it then stays.
    #[doc(hidden)]
    pub fn stays_app(&self, changes: u64) -> bool {
        let app = self.learnt.app.lock();
        let stays = self.app_changes() == changes && self.asker.may_be(app.as_deref());
        self.asker.settle_on(app.as_ref().filter(|_| stays));
        stays
    }

    /// Its lease's. It rises with each change to what the client may do, among others.
    #[doc(hidden)]
    pub fn epoch(&self) -> u64 {
        self.learnt.epoch.load(SeqCst)
    }

    /// The least that the cluster has: it may have been raised since the last lease. It is known once a read has been answered.
    #[doc(hidden)]
    pub fn format(&self) -> Option<Format> {
        *self.learnt.format.lock()
    }

    /// If not, the cluster lacked it at some moment during this call.
    #[doc(hidden)]
    pub async fn has_format(&self, format: Format) -> Result<bool, Error> {
        if self.format() < Some(format) {
            self.renew_lease().await?;
        }
        Ok(self.format() >= Some(format))
    }

    /// Later writes are born after all that was decided before this call.
    #[doc(hidden)]
    pub async fn renew_lease(&self) -> Result<(), Error> {
        self.call(Operation::Format(uptime())).await.map(drop)
    }

    /// A clone for the requests of another program, which has told this Unix time.
    #[doc(hidden)]
    pub fn dated(&self, date_ms: Option<u64>) -> Self {
        let mut clone = self.clone();
        clone.asker.date_ms = date_ms;
        clone
    }

    /// A clone that begins no write once another program, whose requests it makes, has stopped waiting.
    #[doc(hidden)]
    pub fn awaited_while(&self, waits: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        let mut clone = self.clone();
        clone.asker.is_awaited = Some(Arc::new(waits));
        clone
    }

    /// For writes that carry out another program's call with this hash, whose repeat may take other writes.
    #[doc(hidden)]
    pub fn for_call(mut self, call: [u8; 16]) -> Self {
        self.asker.call = Some(call);
        self
    }

    /// For one write, which is sent anew whenever it has been overtaken.
    #[doc(hidden)]
    pub fn for_one_write(mut self) -> Self {
        self.asker.series = Some(Arc::default());
        self
    }

    /// A clone whose requests have this id in the audit trail. Derives carry none.
    pub fn with_request_id(&self, id: RequestId) -> Self {
        let mut clone = self.clone();
        clone.asker.request_id = Some(id);
        clone
    }

    /// A clone for a job of several requests. They are all for `app`, or else for that of the first answer,
    /// and fail once a new certificate or mapping has made the client another.
    #[doc(hidden)]
    pub fn for_one_app(&self, app: Option<&str>) -> Self {
        let mut clone = self.clone();
        let only = || app.map_or_else(Arc::default, |it| Arc::new(OnceLock::from(Arc::from(it))));
        clone.asker.app.get_or_insert_with(only);
        clone
    }

    /// A clone for a repeat of the job that `first`, a clone [for one app](Self::for_one_app), was for.
    #[doc(hidden)]
    pub fn for_app_of(&self, first: &Self) -> Self {
        let mut clone = self.clone();
        clone.asker.app.clone_from(&first.asker.app);
        clone
    }

    /// That of a clone [for one app](Self::for_one_app), once it is known.
    #[doc(hidden)]
    pub fn only_app(&self) -> Option<&str> {
        self.asker.app()
    }

    /// `observer` hears of each secret in any clone's reads and watches, before their caller does. Only the first counts.
    #[doc(hidden)]
    pub fn observe(&self, observer: impl Fn(Sighting<'_>) + Send + Sync + 'static) {
        self.learnt.observer.get_or_init(|| Box::new(observer));
    }

    /// A warning, for a program that shows no log.
    #[doc(hidden)]
    pub fn unsaved_renewal(&self) -> Option<String> {
        self.session.unsaved.lock().clone()
    }

    /// The one that it uses now. After a renewal, its profile's file may have an older one.
    #[doc(hidden)]
    pub async fn credential(&self) -> Result<Credential, Error> {
        self.session.credential().await
    }

    /// When its certificate ends, in Unix time, if it has one.
    pub fn expires_ms(&self) -> Option<u64> {
        self.session.expires_ms()
    }

    /// Whether its certificate is in its last sixth, and its last 30 days. It should have been replaced by then.
    pub fn is_ending(&self) -> bool {
        self.session.is_ending()
    }

    /// Moves to connections made with this credential, as soon as nodes accept it.
    pub async fn set_credential(&self, credential: Credential) -> Result<(), Error> {
        self.session.note(&credential);
        let sent = self.commands.send(Command::Credential(credential)).await;
        sent.map_err(|_| stopped(Code::Unavailable))
    }

    /// Waits until the client holds a lease and a node serves it.
    pub async fn ready(&self) -> Result<(), Error> {
        self.call(Operation::Ping).await.map(drop)
    }

    /// The same app, path, context and length always give the same key.
    pub async fn derive(&self, path: &str, context: &str, length: usize) -> Result<Key, Error> {
        self.derive_request(&DeriveRequest {
            path,
            context,
            length,
            generation: 0,
        })
        .await
    }

    /// Its generation may be [`NEWEST`](crate::NEWEST), and the key then says which that is.
    pub async fn derive_request(&self, request: &DeriveRequest<'_>) -> Result<Key, Error> {
        match self.call(Operation::Derive(Derive::new(request)?)).await? {
            Answer::Key(key) => Ok(key),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// Up to 1,000 keys in one request.
    pub async fn derive_batch(&self, requests: &[DeriveRequest<'_>]) -> Result<Keys, Error> {
        if requests.len() > limits::MAX_BATCH {
            let why = "a batch is at most 1,000 requests; split it";
            return Err(Error::new(Code::TooLarge, why));
        }
        let batch = requests.iter().map(Derive::new).collect::<Result<_, _>>()?;
        match self.call(Operation::Batch(batch)).await? {
            Answer::Key(Key { bytes, node, .. }) => Ok(Keys {
                bytes,
                asked: requests
                    .iter()
                    .map(|it| DeriveRequest {
                        path: "",
                        context: "",
                        length: it.length,
                        generation: it.generation,
                    })
                    .collect(),
                node,
            }),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    pub async fn get(&self, name: &str) -> Result<Secret, Error> {
        self.get_version(name, Which::Current).await
    }

    pub async fn get_version(&self, name: &str, which: Which) -> Result<Secret, Error> {
        limits::check_name(name)?;
        let name = name.into();
        match self.call(Operation::Get { name, which }).await? {
            Answer::Secret(secret) => Ok(secret),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    pub async fn read_page(&self, selection: Selection) -> Result<Secrets, Error> {
        self.page_of(Query::Secrets(selection)).await
    }

    pub async fn put(&self, name: &str, value: impl Into<Bytes>) -> Result<Written, Error> {
        self.put_if(name, value, Condition::Always).await
    }

    pub async fn put_if(
        &self,
        name: &str,
        value: impl Into<Bytes>,
        condition: Condition,
    ) -> Result<Written, Error> {
        let action = Action::put(value);
        self.write(Write::new(name, action, condition)).await
    }

    pub async fn delete(&self, name: &str) -> Result<Written, Error> {
        self.delete_if(name, Condition::Always).await
    }

    pub async fn delete_if(&self, name: &str, condition: Condition) -> Result<Written, Error> {
        let write = Write::new(name, Action::Delete, condition);
        self.write(write).await
    }

    /// Up to 100 puts and deletes, with 1 MiB of values. All apply, or none does.
    pub async fn write_all(&self, parts: Vec<kedge_core::write::Part>) -> Result<Written, Error> {
        self.write(Write::batch(parts)).await
    }

    /// Any write. It is applied at most once, however often the client has to retry it.
    ///
    /// After [`Code::OutcomeUnknown`], make the same write again. The first then undoes nothing that follows that one.
    pub async fn write(&self, write: Write) -> Result<Written, Error> {
        let (mut job, began) = (self.for_one_app(None).for_one_write(), Instant::now());
        loop {
            match job.write_under(write.clone(), None).await {
                // Its caller still waits, so the same write before it was another call's.
                Err(error) if error.is_overtaken() => job.asker.began = Some(began),
                written => return written,
            }
            job.renew_lease().await?;
        }
    }

    /// Once one write under this nonce is decided, no other that was sent before it can be.
    #[doc(hidden)]
    pub async fn write_under(
        &self,
        write: Write,
        nonce: Option<SharedNonce>,
    ) -> Result<Written, Error> {
        write.check()?;
        let is_of_key = matches!(write.action, Action::Key(_) | Action::ImportKey(_));
        self.writes.fetch_add(1, Relaxed);
        let answer = self.call(Operation::write(write, nonce, &self.asker)).await;
        if (answer.as_ref()).is_err_and(|it| it.code != Code::OutcomeUnknown) {
            self.writes.fetch_sub(1, Relaxed);
        }
        if let Some(series) = &self.asker.series
            && answer.as_ref().is_err_and(Error::is_overtaken)
        {
            series.get_or_init(|| crate::surroundings::random(|rng| rng.next_u64()));
        }
        match answer? {
            Answer::Written(written) => {
                if is_of_key {
                    self.changed_keys.fetch_max(written.version, Relaxed);
                }
                Ok(written)
            }
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// Whether any write of this client or its clones was applied, or may be.
    #[doc(hidden)]
    pub fn may_have_written(&self) -> bool {
        self.writes.load(Relaxed) > 0
    }

    /// Every secret whose name starts with `prefix`. The pages are read at different moments.
    pub async fn list(&self, prefix: &str) -> Result<Listing, Error> {
        let client = self.for_one_app(None);
        let mut all = client.list_page(prefix, None, limits::MAX_PAGE).await?;
        while let Some(after) = all.next.take() {
            let page = || client.list_page(prefix, Some(&after), limits::MAX_LONG_PAGE);
            let Listing { secrets, next, .. } = patiently(page).await?;
            all.secrets.extend(secrets);
            all.next = next;
        }
        Ok(all)
    }

    pub async fn list_page(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
    ) -> Result<Listing, Error> {
        limits::check_name_part(prefix)?;
        after.map(limits::check_name_part).transpose()?;
        limits::check_page_limit(limit)?;
        let list = Operation::List {
            prefix: prefix.into(),
            after: after.map(Into::into),
            limit: limit as u32,
        };
        match self.call(list).await? {
            Answer::Listing(listing) => Ok(listing),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// A secret's versions, deleted ones too, or `None` if it has no history. [`Values::Writers`] says
    /// who wrote each, and [`Self::get_version`] reads any of them.
    pub async fn history(&self, name: &str, values: Values) -> Result<Option<History>, Error> {
        let name = name.into();
        match self.query(Query::History { name, values }).await? {
            Found::History(history) => Ok(history),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// One page of the names that have a history, whether or not a read would find them.
    pub async fn names(&self, prefix: &str, after: Option<&str>) -> Result<Page, Error> {
        let (prefix, after) = (prefix.into(), after.map(Into::into));
        match self.query(Query::Names { prefix, after }).await? {
            Found::Names(page) => Ok(page),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// Those that apply to all of the app's secrets.
    pub async fn settings(&self) -> Result<Settings, Error> {
        match self.query(Query::Settings).await? {
            Found::Settings(settings) => Ok(settings.unwrap_or_default()),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// Any read that the methods above make, for a program that passes on others' requests.
    #[doc(hidden)]
    pub async fn query(&self, mut query: Query) -> Result<Found, Error> {
        if let Query::Use(uses) = &mut query {
            uses.seen.1 = self.changed_keys.load(Relaxed);
        }
        query.check()?;
        match self.call(Operation::Query(Box::new(query))).await? {
            Answer::Found(found) => Ok(*found),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    /// The status of the node that serves this client.
    pub async fn status(&self) -> Result<Status, Error> {
        match self.call(Operation::Status).await? {
            Answer::Status(status) => Ok(status),
            _ => unreachable!("the driver matches answers to operations"),
        }
    }

    pub(crate) async fn call(&self, operation: Operation) -> Result<Answer, Error> {
        let if_lost = match operation {
            Operation::Write(_) => Code::OutcomeUnknown,
            _ => Code::Unavailable,
        };
        if self.session.awaits_login() {
            Box::pin(self.session.logged_in()).await?;
        }
        let (caller, answer) = oneshot::channel();
        let observed = (self.learnt.observer.get()).map(|it| (it, sightings::subject(&operation)));
        let began = self.asker.began.unwrap_or_else(Instant::now);
        let call = Command::Call(operation, caller, self.asker.clone(), began);
        let sent = self.commands.send(call).await;
        sent.map_err(|_| stopped(Code::Unavailable))?;
        let answer = answer.await.map_err(|_| stopped(if_lost))?;
        if let Some((observer, subject)) = observed {
            sightings::report(observer, &subject, &answer);
        }
        (answer.inspect_err(|error| self.session.doubt(error)))
            .map_err(|error| self.session.explain(error))
    }
}

impl Error {
    /// See [`Outcome::Overtaken`]. It is a sequencer's refusal, so no attempt under that write's id applies.
    #[doc(hidden)]
    pub fn is_overtaken(&self) -> bool {
        Outcome::says_overtaken(&self.message)
    }
}

/// For one step of a long job, such as a page: when it is refused as overloaded, waits as long as
/// the error says and asks again, a few times.
pub async fn patiently<T, F>(mut ask: impl FnMut() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    const WAITS: usize = 8;
    for _ in 0..WAITS {
        match ask().await {
            Err(error) => tokio::time::sleep(error.retry_after().ok_or(error)?).await,
            answer => return answer,
        }
    }
    ask().await
}

fn stopped(code: Code) -> Error {
    Error::new(
        code,
        "the runtime on which this client was made has stopped",
    )
}
