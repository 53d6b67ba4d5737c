//! A client whose certificate names no master secret notes the first that it meets, beside its profile.
//!
//! It then names that one in each hello. If every server goes back to before the genesis, only that file remembers.

use std::time::Duration;

use kedge_core::{error::Code, genesis::UNBOUND, ids::Hash};
use rustix::fs::{Access, access};
use serde::Deserialize;
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, timeout},
};

use crate::{
    Config, Error, Profile,
    driver::{self, Answer, Command, Operation},
};

/// How long requests wait for the pin, if they can do without.
const PATIENCE: Duration = Duration::from_secs(2);
/// Of one question, and so how late a waiting request can fail.
const TURN: Duration = Duration::from_secs(1);
const LONG_PAUSE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(200);

/// Starts the driver, with a pin if its credential wants one and the profile's folder can take it.
pub(crate) async fn start(
    profile: &Profile,
    mut config: Config,
    (user, mut commands): (mpsc::WeakSender<Command>, mpsc::Receiver<Command>),
) -> Config {
    let mut waiting = Vec::new();
    if let Some(asker) = Asker::of(profile, &config) {
        if config.credential.secret() == Some(UNBOUND) {
            waiting = asker.while_holding(&mut commands, config.timeout).await;
        } else {
            // If it comes later, it comes by the profile's files.
            _ = timeout(
                PATIENCE,
                tokio::spawn(asker.in_the_background(user.clone())),
            )
            .await;
        }
        config.credential = profile.read_credential().unwrap_or(config.credential);
    }
    driver::start(config.clone(), commands);
    for (command, user) in waiting
        .into_iter()
        .zip(std::iter::from_fn(|| user.upgrade()))
    {
        _ = user.send(command).await;
    }
    config
}

/// Has a driver of its own, since a connection names its pin when it begins.
struct Asker {
    driver: Option<mpsc::Sender<Command>>,
    profile: Profile,
    config: Config,
}

#[derive(Deserialize)]
struct Said {
    state: String,
    secret_hash: Hash,
}

impl Asker {
    fn of(profile: &Profile, config: &Config) -> Option<Self> {
        let (file, credential) = (profile.pin_file()?, &config.credential);
        let is_wanted = credential.1.is_none()
            && credential.secret().is_none_or(|it| it == UNBOUND)
            && access(file.parent()?, Access::WRITE_OK).is_ok();
        is_wanted.then(|| Self {
            driver: None,
            profile: profile.clone(),
            config: Config {
                timeout: TURN,
                ..config.clone()
            },
        })
    }

    async fn in_the_background(mut self, user: mpsc::WeakSender<Command>) {
        while user.strong_count() > 0 && self.ask().await.is_err() {
            self.driver = None;
            sleep(LONG_PAUSE).await;
        }
    }

    /// † Without the pin a derive would be refused for good. Returns the commands that still wait.
    async fn while_holding(
        mut self,
        commands: &mut mpsc::Receiver<Command>,
        patience: Duration,
    ) -> Vec<Command> {
        let mut waiting = Vec::new();
        while let (Err(error), false) = (self.ask().await, commands.is_closed()) {
            waiting.extend(std::iter::from_fn(|| commands.try_recv().ok()));
            let is_over = |it: &mut Command| matches!(it, Command::Call(.., since) if error.code == Code::Forbidden || since.elapsed() >= patience);
            for command in waiting.extract_if(.., is_over) {
                if let Command::Call(_, caller, ..) = command {
                    _ = caller.send(Err(error.clone()));
                }
            }
            if waiting
                .iter()
                .any(|it| matches!(it, Command::Credential(_)))
            {
                break;
            }
            sleep(PAUSE).await;
        }
        waiting
    }

    /// Succeeds once there is no more to ask.
    async fn ask(&mut self) -> Result<(), Error> {
        if let Ok(new) = self.profile.read_credential()
            && new != self.config.credential
        {
            if new.1.is_some() || new.secret().is_some_and(|it| it != UNBOUND) {
                return Ok(());
            }
            (self.config.credential, self.driver) = (new, None);
        }
        let (caller, answer) = oneshot::channel();
        let driver = (self.driver).get_or_insert_with(|| driver::spawn(self.config.clone()));
        _ = driver.send(Command::call(Operation::Status, caller)).await;
        let said = match answer.await.ok().transpose()? {
            Some(Answer::Status(status)) => serde_json::from_str::<Said>(&status.json).ok(),
            _ => None,
        };
        // Any other may show a secret that is only claimed.
        let said = said.filter(|it| it.state == "serving");
        let said = said.ok_or_else(|| Error::new(Code::Unavailable, "no node serves yet"))?;
        let profile = self.profile.clone();
        let write = move || profile.pin(said.secret_hash);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::warn!("cannot note the master secret's hash beside the profile: {error}");
        }
        Ok(())
    }
}
