//! Keeping a process's secrets in its own memory: out of core dumps, debuggers and swap.

use anyhow::Result;

/// No core dump, and no tracing or reading of its memory but by root. A program that it starts is as ever.
pub fn keep_private() -> Result<()> {
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(())
}

/// All of it, since keys pass through stacks and buffers. Locked memory is never given back, so
/// this is done only on a machine that has swap, where it turns itself on. See journal/custody.md.
pub fn keep_out_of_swap() {
    let swaps = std::fs::read_to_string("/proc/swaps").unwrap_or_default();
    if swaps.lines().count() > 1
        && let Err(error) = lock()
    {
        tracing::warn!(
            "this machine has swap, and keys may be written to it ({error}); turn it off, or lift the limit on locked memory"
        );
    }
}

#[cfg(target_os = "linux")]
fn lock() -> std::io::Result<()> {
    use rustix::{
        mm::{MlockAllFlags, mlockall},
        process::{Resource, Rlimit, setrlimit},
    };
    // Under any limit, an allocation would fail later.
    let (current, maximum) = (None, None);
    setrlimit(Resource::Memlock, Rlimit { current, maximum })?;
    Ok(mlockall(
        MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT,
    )?)
}

#[cfg(not(target_os = "linux"))]
fn lock() -> std::io::Result<()> {
    Err(std::io::ErrorKind::Unsupported.into())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn memory_is_locked_unless_the_limit_forbids_it() {
        let locked = super::lock();
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find(|it| it.starts_with("VmLck")).unwrap();
        assert_eq!(
            line.ends_with(" 0 kB"),
            locked.is_err(),
            "{line}: {locked:?}"
        );
    }
}
