//! `kedge recover`: signing an order from a profile, and seeing it through.

use std::time::Duration;

use kedge_core::ids::Nonce;
use kedge_registry::admin::{Answer, Recover, Status};
use rand::RngExt;

use super::{
    office::{Given, TeamId},
    stage::Stage,
};
use crate::{
    oracle::{forks::Ordered, require},
    violation::Checked,
    world::clock::true_wall_ms,
};

/// Long enough for another recovery to begin, and often to end.
const HELD_FOR: Duration = Duration::from_secs(30);

impl Stage {
    pub fn recover(&mut self, team: TeamId, terms: Recover, status: &Status) {
        let given = self.sign_recovery(team, terms, status, Duration::ZERO);
        let incident = &mut self.office.incident;
        (incident.order, incident.ordered_at, incident.advice) =
            (Some(given), self.world.now, None);
    }

    /// The admins sign an order and hear nothing of it, since a host holds it back for this long.
    pub fn recover_late(&mut self, terms: Recover, status: &Status, delay: Duration) {
        let Given {
            team, slot, order, ..
        } = self.sign_recovery(self.office.present, terms, status, delay);
        tracing::info!("a host holds that order for {delay:?}");
        let call = self.office.teams[team].logbook.call_to_recover(*order);
        self.send(team, slot, call, delay);
        self.held_until = self.held_until.max(self.world.now + delay);
        self.world.forks().count("orders held");
    }

    /// Sometimes the admins' first try accepts a loss, and is held.
    pub fn recover_or_stumble(&mut self, terms: Recover, status: &Status) {
        if self.is_hostile && self.world.one_in(8) {
            let (accept_loss, delay) = (true, self.world.up_to(HELD_FOR));
            self.recover_late(
                Recover {
                    accept_loss,
                    ..terms
                },
                status,
                delay,
            );
            self.set_a_clock_wrong();
        } else {
            self.recover(self.office.present, terms, status);
        }
    }

    /// As the command does, which also shows a loss and asks.
    pub fn pursue_recovery(&mut self) -> Checked {
        let Some(Given {
            team,
            terms,
            slot,
            order,
        }) = self.office.incident.order.clone()
        else {
            return Ok(());
        };
        let was_obeyed = self.must_obey(slot, team);
        let call = self.office.teams[team].logbook.call_to_recover(*order);
        match self.call(team, slot, call)? {
            Some(Answer::Done { .. }) => {
                tracing::info!("the recovery is done");
                self.office.incident.order = None;
            }
            Some(Answer::Refused(why)) => {
                tracing::info!("the recovery is refused: {why}");
                require!(
                    Progress,
                    !(why.contains("sign") && was_obeyed && self.must_obey(slot, team)),
                    "admins in office can't sign a recovery: {why}"
                );
                self.office.incident.order = None;
            }
            Some(Answer::WouldLose(loss)) => {
                if let Some(status) = self.status(team)? {
                    let told = Some(loss);
                    self.recover(team, Recover { told, ..terms }, &status);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The present admins' machine is then right, or off by up to an hour.
    pub fn set_a_clock_wrong(&mut self) {
        let minutes = [0, 0, -60, -5, 5, 60];
        let index = self.world.rng.random_range(0..minutes.len());
        self.office.teams[self.office.present].clock_skew_ms = minutes[index] * 60_000;
    }

    fn sign_recovery(
        &mut self,
        id: TeamId,
        terms: Recover,
        status: &Status,
        delay: Duration,
    ) -> Given {
        let last_founding = self.world.forks().last_founding();
        let skew_ms = self.office.skew_for_a_recovery(id, last_founding);
        let (world, team) = (&mut self.world, &mut self.office.teams[id]);
        let clock_ms = true_wall_ms(world.now).saturating_add_signed(skew_ms);
        let (keys, nonce) = (&team.admins.keys, Nonce::random(&mut world.rng));
        let draft = (team.logbook).recovery(
            terms.clone(),
            status,
            &world.keys.trust,
            &keys[0].public(),
            clock_ms,
            nonce,
        );
        let order = (keys.iter()).fold(draft, |it, key| it.signed_by(key, &world.keys.cluster));
        tracing::info!(
            "admins {id}, whose clock is {skew_ms} ms off, order at replica {}: {}",
            status.replica,
            order.statement.action
        );
        for slot in &terms.dead {
            world.replica_is_harmed((*slot).into(), false);
        }
        let ordered = Ordered {
            terms: terms.clone(),
            signers: team.line(),
            at: world.now,
            arrives_at: world.now + delay,
            saw_recovery: status.recovery.is_some(),
            under_way: status.under_way,
            era_seen: team.era_seen,
            last_founding,
        };
        world.forks().recovery_is_ordered(nonce, ordered);
        Given {
            team: id,
            terms,
            slot: status.replica.into(),
            order: Box::new(order),
        }
    }
}
