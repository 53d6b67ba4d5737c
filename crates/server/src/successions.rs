//! Fetching the changes of admins that a handshake has no room for.
//!
//! A process that was away for many of them can't check any later replica, and so could never learn them from a view.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, bail, ensure};
use kedge_core::{
    crypto::{SecretKey, SigningKey},
    trust::Succession,
    wire,
};
use kedge_net::{Badge, BootKey, Connection, Endpoint};
use kedge_registry::admin::{Answer, Call, Reply, Request, Session};

use crate::{
    ask::{STAGGER, ask_each},
    vetting::Vetting,
};

/// Anyone can show evidence that asks for a fetch.
const PAUSE: Duration = Duration::from_secs(1);
/// 2,000 changes of the largest set, or 40,000 of three admins.
const MAX_LINE_BYTES: usize = 16 << 20;

/// For a server, whose links are tried again by themselves.
pub(crate) async fn keep_fetching(vetting: Arc<Vetting>, replicas: Vec<String>) {
    let mut wanted = vetting.wanted.subscribe();
    while wanted.changed().await.is_ok() {
        fetch(&vetting, &replicas).await;
        tokio::time::sleep(PAUSE).await;
    }
}

/// Returns whether some were wanted, and one of these has given them.
pub(crate) async fn fetch(vetting: &Arc<Vetting>, replicas: &[String]) -> bool {
    let count = *vetting.wanted.borrow();
    let question = |address: &String| {
        (
            address.clone(),
            ask(vetting.clone(), address.clone(), count),
        )
    };
    let questions = Vec::from_iter(replicas.iter().filter(|_| count > 0).map(question));
    let fetched = ask_each(questions, STAGGER, |_| true).await;
    fetched.map(|it| vetting.take_fetched(it)).is_ok()
}

/// With no key that means anything, since the other end is not yet known.
async fn ask(vetting: Arc<Vetting>, address: String, count: usize) -> Result<Vec<Succession>> {
    let (link, trust) = (BootKey::generate(), vetting.trust());
    let endpoint = Endpoint::new(&link, Badge::Admin, trust.cluster(), trust.registry);
    let mut connection = Connection::open(&endpoint, &address).await?;
    let nobody = SigningKey::from_seed(&SecretKey::from_bytes([0; 32]));
    let request = Request {
        id: 0,
        session: Session::new(&nobody, &trust.cluster(), link.id(), Vec::new()),
        call: Call::Successions,
    };
    connection.send(wire::encode(&request).into()).await?;
    let reply: Reply = wire::decode(&connection.receive(MAX_LINE_BYTES).await?)?;
    let Answer::Successions(mut successions) = reply.answer else {
        bail!("it answered another question");
    };
    ensure!(successions.len() >= count, "it knows too few");
    trust.trim(&mut successions);
    trust.admins_after(&successions)?;
    Ok(successions)
}
