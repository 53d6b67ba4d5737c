use bytes::Bytes;
use kedge_core::{
    crypto::{SecretKey, SigningKey},
    trust::ReplicaPass,
    wire,
};
use kedge_net::{Badge, BootKey, Charge, Endpoint, Inbox, Network, Peer};
use kedge_registry::admin::{Reply, Worded};
use tokio::{net::TcpListener, sync::mpsc};

use super::*;

struct Callers(mpsc::UnboundedSender<Peer>);

impl Inbox for Callers {
    const STRANGER_MESSAGE_BYTES: usize = 1 << 16;

    async fn deliver(&self, from: Peer, _: &Bytes, _: Charge) {
        self.0.send(from).unwrap();
    }
}

/// Of an order to a replica that gives these answers in turn.
fn outcome(answers: Vec<Answer>) -> Result<u64> {
    outcome_within(PATIENCE, answers)
}

fn outcome_within(patience: Duration, answers: Vec<Answer>) -> Result<u64> {
    let (key, boot) = (
        SigningKey::from_seed(&SecretKey::from_bytes([1; 32])),
        BootKey::generate(),
    );
    let trust = TrustRoot {
        registry: key.public(),
        ..TrustRoot::empty(Format::NEWEST)
    };
    let (runtime, incarnation) = (Runtime::new()?, boot.id());
    let pass = key.sign(
        &trust.cluster(),
        ReplicaPass {
            slot: 0,
            incarnation,
        },
    );
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0"))?;
    let admin = Admin::new(
        &trust,
        vec![listener.local_addr()?.to_string()],
        &key,
        Vec::new(),
    );
    let endpoint = Endpoint::new(&boot, Badge::Replica(pass), trust.cluster(), trust.registry);
    runtime.spawn(async move {
        let ((inbox, mut callers), handle) =
            (mpsc::unbounded_channel(), runtime::Handle::current());
        let network = Network::start(endpoint, listener, usize::MAX, Callers(inbox), handle);
        let mut answers = answers.into_iter();
        while let Some((caller, answer)) = callers.recv().await.zip(answers.next()) {
            network.reply(caller.id, wire::encode(&Reply { id: 0, answer }).into());
        }
    });
    let order = Order {
        nonce: Nonce::default(),
        era: 0,
        after: 0,
        action: Action::RaiseFormat(Format::NEWEST),
        basis: None,
    };
    let registry = Registry {
        admin,
        runtime,
        trust,
        folder: PathBuf::new(),
    };
    let call = Call::Order(Box::new(Endorsed::unsigned(order, Vec::new())));
    Ok(registry.pursue(None, call, patience)?.0)
}

#[test]
fn a_passing_refusal_of_an_order_that_was_sent_before_is_no_outcome() {
    let (waits, done) = (Answer::Pending("it".into()), done_at(7));
    let lasting = Answer::Refused("never".into());
    for format in [Format::OLDEST, Format::NEWEST] {
        let (waits, lasting, done) = (waits.clone(), lasting.clone(), done.clone());
        let passing = Answer::Refused(Worded::new(Denial::ForNow { why: "no".into() }, format));
        assert!(outcome(vec![passing.clone(), done.clone()]).is_err());
        assert!(outcome(vec![waits.clone(), lasting, done.clone()]).is_err());
        assert_eq!(outcome(vec![waits, passing, done]).unwrap(), 7);
    }
}

#[test]
fn a_recovery_that_is_about_to_go_on_gets_more_time() {
    let outcome = |obstacle| {
        let mut answers = vec![Answer::Pending(obstacle); 70];
        answers.push(done_at(7));
        outcome_within(60 * PAUSE, answers).ok()
    };
    let soon = |format| Worded::new(Obstacle::GoesOnSoon { risk: "it".into() }, format);
    let obstacles = [soon(Format::OLDEST), soon(Format::NEWEST), "a node".into()];
    assert_eq!(obstacles.map(outcome), [Some(7), Some(7), None]);
}

fn done_at(epoch: u64) -> Answer {
    let receipts = Default::default();
    Answer::Done { epoch, receipts }
}

#[test]
fn a_refusal_is_no_outcome_if_an_earlier_copy_may_have_been_lost_in_a_rollback() {
    let (waits, lasting) = (
        Answer::Pending("it".into()),
        Answer::Refused("never".into()),
    );
    let is_unknown = |answers| {
        let error = outcome(answers).unwrap_err();
        (error.downcast_ref::<Error>()).is_some_and(|it| it.code == Code::OutcomeUnknown)
    };
    assert!(!is_unknown(vec![lasting.clone()]));
    assert!(!is_unknown(vec![
        waits.clone(),
        lasting.clone(),
        lasting.clone()
    ]));
    // The replica does not say where it stands.
    assert!(is_unknown(vec![waits, lasting]));
}
