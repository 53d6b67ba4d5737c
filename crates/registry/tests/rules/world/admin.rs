//! What the `kedge` commands would do.

use kedge_core::{
    crypto::SigningKey,
    format::Format,
    ids::{IncarnationId, Nonce},
    trust::Endorsed,
    witnesses::Witness,
};
use kedge_registry::admin::*;

use super::World;

const LINK: IncarnationId = IncarnationId([9; 32]);

/// What a program steers by carries its meaning from format 7, and never before, since 0.6.0 could not read that.
pub(super) fn check_meaning(answer: &Answer, format: Format) {
    let steers = match answer {
        Answer::Pending(why) => why.obstacle().is_some(),
        // Delegates of release 0.7.0 must be able to read that one.
        Answer::Refused(why) => why.denial().is_some_and(|it| it != Denial::NoAdmin),
        _ => return,
    };
    let has_meaning = Format::needed_by(answer) >= Format::V8;
    assert_eq!(has_meaning, steers && format >= Format::V8, "{answer:?}");
}

impl World {
    pub fn session(&self, admin: &SigningKey) -> Session {
        let mut session = Session::new(
            admin,
            &self.keys.trust.cluster(),
            LINK,
            self.keys.successions.clone(),
        );
        session.receipts = self.receipts.clone();
        session
    }

    /// Asks the last replica that runs, which seldom leads. Returns the call's id.
    pub fn begin_call(&mut self, session: Session, call: Call) -> u64 {
        let (slot, id) = (self.admin_slot(), self.now);
        let clock = self.clock(slot);
        let request = Request { id, session, call };
        self.replies.clear();
        self.process(slot)
            .unwrap()
            .receive_admin(clock, LINK, request);
        id
    }

    pub fn call_as(&mut self, session: Session, call: Call) -> Answer {
        let id = self.begin_call(session, call);
        self.answer_to(id)
    }

    pub fn answer_to(&mut self, id: u64) -> Answer {
        // The answer to a call that a test only began may come first.
        self.until(1500, |it| it.replies.iter().any(|it| it.id == id));
        self.replies.retain(|it| it.id == id);
        self.replies.remove(0).answer
    }

    pub fn call(&mut self, call: Call) -> Answer {
        self.call_as(self.session(&self.keys.admins[0]), call)
    }

    pub fn ask_status(&mut self) -> Status {
        match self.call(Call::Status) {
            Answer::Status(status) => {
                self.receipts.include(&status.receipts);
                *status
            }
            other => panic!("{other:?}"),
        }
    }

    pub fn draft(&mut self, action: Action) -> Order {
        let status = self.ask_status();
        let mut order = Order::new(action, &status, Nonce::random(&mut self.rng));
        let slot = self.admin_slot();
        let view = self.process(slot).unwrap().view();
        order.basis = (order.action.needs_basis()).then(|| order.action.outlook(view).basis);
        order
    }

    /// Repeats it for up to `tries` seconds.
    pub fn submit(&mut self, order: &Endorsed<Order>, tries: u32) -> Answer {
        match self.call(Call::Order(Box::new(order.clone()))) {
            Answer::Pending(_) if tries > 1 => self.submit(order, tries - 1),
            answer => {
                if let Answer::Done { receipts, .. } = &answer {
                    self.receipts.include(receipts);
                }
                answer
            }
        }
    }

    pub fn order(&mut self, action: Action) -> Answer {
        let order = self.draft(action);
        self.submit(&self.keys.endorse(order), 5)
    }

    #[track_caller]
    pub fn must(&mut self, action: Action) {
        let answer = self.order(action);
        assert!(matches!(answer, Answer::Done { .. }), "{answer:?}");
    }

    #[track_caller]
    pub fn must_refuse(&mut self, action: Action, because: &str) {
        let answer = self.order(action);
        let is_refused = matches!(&answer, Answer::Refused(why) if why.contains(because));
        assert!(is_refused, "{answer:?}");
    }

    /// Without this, no second history grows while a member is off.
    pub fn excuse_the_absent(&mut self) {
        self.must(Action::ExcuseAbsent(true));
    }

    pub fn name_witnesses(&mut self) {
        let ids = [1, 2, 3].map(|it| IncarnationId([it; 32]));
        let new = |id| (id, kedge_witness::Witness::new(Default::default()));
        self.witnesses = ids.map(new).into();
        let address = || "host:1".into();
        let members = ids.map(|id| Witness {
            id,
            address: address(),
        });
        self.must(Action::SetWitnesses(members.into()));
        self.run(1000);
    }

    pub fn recovery(&mut self, edit: impl FnOnce(&mut Recover)) -> Endorsed<Order> {
        let status = self.ask_status();
        let mut recover = Recover {
            challenge: status.challenge,
            replaces: status.under_way,
            clock_ms: self.unix_ms(),
            ..Recover::default()
        };
        edit(&mut recover);
        let order = self.draft(Action::Recover(recover));
        self.keys.endorse(order)
    }

    fn admin_slot(&self) -> usize {
        let last = self.replicas.iter().rposition(|it| it.process.is_some());
        self.called.or(last).unwrap()
    }
}
