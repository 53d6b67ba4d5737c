//! How much harm each fault does.

use crate::workload::Action;

#[derive(Clone, Copy)]
pub(super) struct Damage {
    pub(super) kind: DamageKind,
    /// Under the running server, with no restart.
    pub(super) live: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum DamageKind {
    Rollback,
    Wipe,
    Corrupt,
    Truncate,
    Swap,
    Splice,
}

/// The name of the copies that rollbacks and splices use.
pub(super) const START_DISK: &str = "start";

pub(super) fn damage(action: Action) -> Option<Damage> {
    use Action::*;
    let kind = match action {
        RollbackDisk | RollbackLiveDisk => DamageKind::Rollback,
        WipeDisk | WipeLiveDisk => DamageKind::Wipe,
        CorruptDisk | CorruptLiveDisk => DamageKind::Corrupt,
        TruncateDisk | TruncateLiveDisk => DamageKind::Truncate,
        SwapDisk | SwapLiveDisk => DamageKind::Swap,
        SpliceDisk | SpliceLiveDisk => DamageKind::Splice,
        _ => return None,
    };
    let live = matches!(
        action,
        RollbackLiveDisk
            | WipeLiveDisk
            | CorruptLiveDisk
            | TruncateLiveDisk
            | SwapLiveDisk
            | SpliceLiveDisk
    );
    Some(Damage { kind, live })
}
