//! A read that one key node does for another shows the lender's state, and rests on the lender's marks.

use std::time::Duration;

use kedge_node::{Lent, Loan};

use super::{
    Forks,
    tree::{Writes, write_of},
};
use crate::world::{Pid, World};

pub(super) struct Lending {
    at: Duration,
    pub lender: Pid,
    /// What the lender had applied.
    pub writes: Writes,
    versions: Vec<u64>,
}

impl Forks {
    /// One that has brought just these versions to the borrower since that time.
    pub(super) fn loan_of(
        &self,
        borrower: Pid,
        shown: &[(usize, u64)],
        since: Duration,
    ) -> Option<&Lending> {
        let all = self.loans.get(&borrower)?.iter().rev();
        (all.take_while(|it| it.at >= since))
            .find(|it| it.versions.iter().eq(shown.iter().map(|it| &it.1)))
    }
}

impl World {
    pub(in crate::oracle) fn see_loan(&mut self, lender: Pid, borrower: Pid, loan: &Loan) {
        let Some(forks) = &mut self.oracle.forks else {
            return;
        };
        let versions = match loan.clone().into_result() {
            Ok(Lent::Secret { version, .. }) => vec![version],
            Ok(Lent::Page(page)) => {
                let written = page
                    .secrets
                    .iter()
                    .filter(|it| write_of(&it.name).is_some());
                written.map(|it| it.version).collect()
            }
            _ => return,
        };
        let memory = forks
            .nodes
            .entry(self.processes[lender].machine)
            .or_default();
        forks.loans.entry(borrower).or_default().push(Lending {
            at: self.now,
            lender,
            writes: memory.writes.clone(),
            versions,
        });
    }
}
