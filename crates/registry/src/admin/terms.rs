//! Who may give each order, and when.

use kedge_core::{
    custody::{Custody, CustodyChange, Duty},
    ids::PublicKey,
    roots::RootChange,
};

use super::{Action, Destruction, Revocation};

pub(crate) struct Terms {
    /// Otherwise it needs the threshold.
    pub needs_one_admin: bool,
    /// Those who may give it without an admin.
    pub delegates: Delegates,
    /// Whether it must name the state that it was made against, since it can wait as a proposal.
    pub needs_basis: bool,
    pub when: When,
    /// Whether it can take away a client's right to write.
    pub cuts_clients: bool,
}

#[derive(PartialEq)]
pub(crate) enum Delegates {
    None,
    With(Duty),
    Any,
    /// The issuer that the order names, while the present admins stand behind it.
    Issuer,
}

/// The registry takes an order at its stage, and at every later one.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum When {
    /// Such an order never lapses either.
    Always,
    InRecovery,
    OnProbation,
    Proven,
}

const USUAL: Terms = Terms {
    needs_one_admin: false,
    delegates: Delegates::None,
    needs_basis: true,
    when: When::Proven,
    cuts_clients: false,
};

const ONE_ADMIN: Terms = Terms {
    needs_one_admin: true,
    needs_basis: false,
    delegates: Delegates::None,
    when: When::Proven,
    cuts_clients: false,
};

impl Delegates {
    pub fn include(&self, key: &PublicKey, custody: &Custody) -> bool {
        match self {
            Self::None | Self::Issuer => false,
            Self::With(duty) => custody.allows(key, duty),
            Self::Any => custody.delegates.contains_key(key),
        }
    }
}

impl Terms {
    fn from(self, when: When) -> Self {
        Self { when, ..self }
    }

    fn or(self, delegates: Delegates) -> Self {
        Self {
            delegates,
            needs_basis: false,
            ..self
        }
    }

    fn cutting_clients(self) -> Self {
        Self {
            cuts_clients: true,
            ..self
        }
    }
}

impl Action {
    pub fn needs_one_admin(&self) -> bool {
        self.terms().needs_one_admin
    }

    /// Whether the registry refuses it without an [`Order::basis`](super::Order::basis).
    pub fn needs_basis(&self) -> bool {
        self.terms().needs_basis
    }

    /// † Only what the threshold can undo needs just one admin, and so nothing that destroys.
    pub(crate) fn terms(&self) -> Terms {
        match self {
            Self::CreateApps(_)
            | Self::SetQuota(..)
            | Self::SetRates(..)
            | Self::Share(..)
            | Self::LeaseDecrypts(..)
            | Self::LeaseDerives(..)
            | Self::OpenVaultPort(_)
            | Self::Destroy(_, Destruction::Announce { .. } | Destruction::Confirm { .. })
            | Self::DeprecateRelease(_)
            | Self::ReplaceReplica { .. }
            | Self::SetMinNodes(_)
            | Self::DropSilentAbove(_)
            | Self::SetTime(_)
            | Self::SetWitnesses(_)
            | Self::Prune { .. }
            | Self::Rotate
            | Self::Retire(..) => USUAL,
            Self::AddClientCa(_) | Self::SetRole(..) | Self::ApplyPolicy(_) => {
                USUAL.cutting_clients()
            }
            // A majority of key nodes may need one of these before it can end the probation.
            Self::AllowRelease(_)
            | Self::Remove(_)
            | Self::RemoveWithLoss(_)
            | Self::ExcuseAbsent(_)
            | Self::CancelRemoval => USUAL.from(When::OnProbation),
            // A recovery may be waiting for the very nodes that one admin has revoked.
            Self::Restore(_) => USUAL.from(When::InRecovery),
            // Neither a cold start nor a recovery ends without them.
            Self::AbandonWitnesses => USUAL.from(When::InRecovery),
            Self::Withdraw(_) => ONE_ADMIN.from(When::InRecovery),
            Self::Revoke(Revocation::Node(_) | Revocation::Issuer(_) | Revocation::Release(_)) => {
                ONE_ADMIN.from(When::Always)
            }
            Self::Revoke(
                Revocation::App(_)
                | Revocation::Instance(..)
                | Revocation::Instances(..)
                | Revocation::ClientCa(_)
                | Revocation::Between(..),
            ) => ONE_ADMIN.from(When::Always).cutting_clients(),
            Self::Destroy(_, Destruction::CallOff) | Self::CloseVaultPort => ONE_ADMIN,
            // The new set carries the threshold's signatures, and the number of the set that it follows.
            Self::ReplaceAdmins(next) if next.admins.disowns => ONE_ADMIN.cutting_clients(),
            Self::ReplaceAdmins(_) => ONE_ADMIN,
            // The format only rises, so this can undo nothing. A cluster that is being migrated has no state to name.
            Self::RaiseFormat(_) => Terms {
                needs_basis: false,
                ..USUAL
            },
            // The registry may have lost its state, so a replica's challenge takes the place of a basis.
            Self::Recover(_) => Terms {
                needs_basis: false,
                ..USUAL.from(When::Always)
            },
            Self::RemoveAsIssuer(..) => USUAL.or(Delegates::Issuer),
            Self::Certify(it) => USUAL.or(Delegates::With(it.duty())),
            Self::Custody(change) => of_custody(change),
        }
    }
}

fn of_custody(change: &CustodyChange) -> Terms {
    match change {
        // An escrow carries the threshold's signatures, and the number of the one that it follows.
        CustodyChange::Escrow(_) | CustodyChange::Dismiss(_) => ONE_ADMIN,
        CustodyChange::Disown(_) => ONE_ADMIN.cutting_clients(),
        CustodyChange::BackedUp(_) => ONE_ADMIN.or(Delegates::With(Duty::Backup)),
        // Whoever can move clients may note that.
        CustodyChange::Roots(RootChange::Moved(_) | RootChange::GaveCa(_)) => {
            ONE_ADMIN.or(Delegates::Any)
        }
        CustodyChange::Roots(RootChange::Retire(_)) => USUAL.cutting_clients(),
        CustodyChange::Grant(..)
        | CustodyChange::Guard(_)
        | CustodyChange::Witnesses(_)
        | CustodyChange::Grace(..)
        | CustodyChange::MarkRenewals(..)
        | CustodyChange::DateDismissal(..)
        | CustodyChange::Roots(
            RootChange::Order | RootChange::Add(_) | RootChange::Copy(..) | RootChange::Depart(_),
        ) => USUAL,
    }
}
