//! Reads that go through a peer: the borrower charges and records them, and both ends confirm and judge.

use std::time::Instant;

use kedge_audit::{Event as Audited, Folder};
use kedge_core::{
    error::{Code, Error},
    frames::Which,
    policy::{Caller, Grant, Right, Role},
    view::{Change, Slot, SlotState},
};
use kedge_node::{Lent, Loan, Lookup, Message, Wanted};
use kedge_testkit::script::{ME, OTHER, SECOND};

use super::*;

impl Port {
    fn limit_reads(&mut self, reads: u32) {
        let rates = Rates {
            reads: Some(reads),
            ..Rates::default()
        };
        (self.script).change_policy(PolicyChange::Rates(caller().app, rates));
        self.script.confirm();
    }

    fn fall_behind(&mut self) {
        self.script.anchor(&child_of(&self.script.header));
        (0..4).for_each(|_| self.script.confirm());
        assert!(self.script.node.gate().is_behind());
    }

    /// Plays the lender for the read that has just been asked for.
    fn lend(&mut self, lent: Result<Lent, Error>) {
        self.grant_confirm();
        self.script.handle(Event::Request(self.next_request()));
        let asked = self.script.sent().find_map(|(to, message)| match message {
            Message::Borrow { id, .. } => Some((to, *id)),
            _ => None,
        });
        let ((lender, id), loan) = (asked.unwrap(), Loan::new(lent, 9).into());
        self.script.hear(lender, Message::Loan { id, loan });
        self.pass_on_replies();
    }

    fn hear_of_a_get(&mut self, caller: Caller, name: &str) {
        let (name, which) = (name.into(), Which::Current);
        let wanted = Arc::new(Wanted::Read {
            caller: caller.into(),
            lookup: Lookup::Get { name, which },
            clock_ms: None,
        });
        (self.script).hear(
            self.script.process(OTHER),
            Message::Borrow { id: 1, wanted },
        );
        self.pass_on_replies();
    }

    /// What the node sends once it has a confirm.
    fn loan(&mut self) -> Option<Result<Vec<u8>, Code>> {
        self.grant_confirm();
        self.script.handle(Event::Request(self.next_request()));
        let loan = self.script.sent().find_map(|(_, message)| match message {
            Message::Loan { loan, .. } => Some(loan.clone()),
            _ => None,
        });
        Some(match loan?.into_result() {
            Ok(Lent::Secret { value, .. }) => Ok(value.into()),
            Ok(_) => panic!("it is of another kind"),
            Err(error) => Err(error.code),
        })
    }

    fn pass_on_replies(&mut self) {
        for output in self.script.outputs.drain(..) {
            if let Output::Reply(reply) = output {
                self.front.reply(reply);
            }
        }
    }

    /// The audited gets, once one of `last` is among them.
    fn gets_through(&self, last: &str) -> Vec<(String, Result<u64, Code>)> {
        let (gate, deadline) = (self.script.node.gate(), Instant::now() + PATIENCE);
        loop {
            let (mut folder, mut gets) = (Folder::default(), Vec::new());
            folder.add(self.audit.path()).unwrap();
            let read = folder.read(gate.node, &gate.audit_keys(), &[], |entry| {
                if let Audited::Get { name, version } = entry.record.event {
                    gets.push((name.to_owned(), version));
                }
            });
            read.unwrap();
            if gets.iter().any(|it| it.0 == last) || Instant::now() > deadline {
                return gets;
            }
            thread::sleep(SECOND / 10);
        }
    }
}

#[test]
fn a_borrowed_read_is_confirmed_charged_and_audited_where_it_was_asked() {
    let mut port = Port::start();
    port.limit_reads(3);
    port.fall_behind();
    let (version, value) = (7, "v".into());
    for (name, lent, status) in [
        ("a", Ok(Lent::Secret { version, value }), "200"),
        ("b", Err(Error::new(Code::Forbidden, "no")), "403"),
    ] {
        let mut answer = port.ask(&format!("GET /v1/secrets/{name}"));
        port.lend(lent);
        assert!(answer.next().unwrap().contains(status));
    }
    assert_eq!(port.script.node.gate().standing().version(), Some(9));
    let expected = [("a".into(), Ok(7)), ("b".into(), Err(Code::Forbidden))];
    assert_eq!(port.gets_through("b"), expected);

    // A page of a thousand counts as ten reads.
    let mut list = port.ask("GET /v1/secrets?limit=1000");
    let (secrets, next) = (Vec::new(), None);
    port.lend(Ok(Lent::Page(frames::Page {
        secrets,
        next,
        version,
    })));
    assert!(list.next().unwrap().contains("200"));
    assert!(
        port.ask("GET /v1/secrets/a")
            .next()
            .unwrap()
            .contains("429")
    );
}

#[test]
fn a_revoked_clients_read_goes_to_no_peer() {
    let mut port = Port::start();
    port.fall_behind();
    let mut answer = port.ask("GET /v1/secrets/a");
    let confirm = port.next_request();
    (port.script).change_policy(PolicyChange::RevokeInstance(
        caller().app,
        caller().instance,
    ));
    port.grant(confirm);
    assert!(answer.next().unwrap().contains("403"));
    assert!(port.requests.try_recv().is_err());
}

#[test]
fn a_lender_judges_the_caller_but_neither_charges_nor_audits_it() {
    let mut port = Port::start();
    port.store("a", "v");
    port.limit_reads(1);
    let grant = Grant {
        right: Right::Read,
        prefix: "other/".into(),
    };
    let (name, role) = ("narrow".parse().unwrap(), Role([grant].into()));
    let narrow = Caller {
        role: Some(Clone::clone(&name)),
        ..caller()
    };
    (port.script).change_policy(PolicyChange::Role(caller().app, name, Some(role)));
    port.script.confirm();
    for _ in 0..5 {
        port.hear_of_a_get(caller(), "a");
        assert_eq!(port.loan(), Some(Ok("v".into())));
    }
    port.hear_of_a_get(narrow, "a");
    assert_eq!(port.loan(), Some(Err(Code::Forbidden)));

    let _own = port.ask("GET /v1/secrets/own");
    port.grant_confirm();
    assert_eq!(port.gets_through("own").len(), 1);
}

#[test]
fn a_borrower_that_has_lost_its_slot_gets_nothing() {
    let mut port = Port::start();
    port.store("a", "v");
    port.hear_of_a_get(caller(), "a");
    port.script.replace(OTHER);
    assert_eq!(port.loan(), None);

    port.hear_of_a_get(caller(), "a");
    assert_eq!(port.loan(), Some(Ok("v".into())));
}

#[test]
fn a_joiner_sends_a_watch_to_a_member() {
    let mut port = Port::start();
    let slot = Slot {
        state: SlotState::Joining,
        ..Slot::clone(&port.script.view.slots[&ME])
    };
    port.script.change(Change::Slot(ME, slot.into()));
    port.script.confirm();
    let mut stream = port.connect(Hello::new(None, Need::Only).protocols());
    let (id, epoch, mut bytes) = (1, port.script.view.epoch, Vec::new());
    let request = frames::Request::Watch {
        prefix: "",
        after: None,
    };
    frames::encode(&frames::RequestFrame::new(id, epoch, request), &mut bytes);
    stream.write_all(&bytes).unwrap();
    loop {
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut body = vec![0; u32::from_le_bytes(length) as usize];
        stream.read_exact(&mut body).unwrap();
        let frame = wire::decode::<frames::ReplyFrame>(&body).unwrap();
        if frame.id == id {
            return assert!(matches!(frame.reply, frames::Reply::Directions(it) if it.len() == 1));
        }
    }
}
