//! Cuts this machine off from others: what it sends to them is routed into a device that nobody reads.
//!
//! Unlike a route that refuses, this tells the sender nothing, as a real cut does. It needs root and `ip`.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};

pub struct Routes {
    own: Ipv4Addr,
    sink: String,
    cut: BTreeSet<Ipv4Addr>,
    /// Removes the device, and its routes with it, when its pipe closes, however the lab ends.
    janitor: Child,
}

impl Routes {
    pub fn new(own: Ipv4Addr) -> Result<Self> {
        ensure!(
            !own.is_loopback(),
            "a partition needs separate machines; on one, use `kedge-lab run`"
        );
        let sink = format!("kedge{}", std::process::id());
        ip(&format!("tuntap add {sink} mode tun\nlink set {sink} up\n"))?;
        let mut janitor = Command::new("sh");
        janitor.args(["-c", r#"read line; ip link delete "$0""#, &sink]);
        let janitor = janitor.process_group(0).stdin(Stdio::piped()).spawn();
        Ok(Self {
            own,
            sink,
            cut: BTreeSet::new(),
            janitor: janitor.context("cannot start sh")?,
        })
    }

    /// From now on, exactly the packets that `cuts` names by sender and receiver are lost.
    pub fn cut(&mut self, cuts: impl Iterator<Item = (Ipv4Addr, Ipv4Addr)>) -> Result<()> {
        let Self { own, sink, cut, .. } = self;
        let wanted = cuts.filter(|(from, to)| from == own && to != own);
        let wanted: BTreeSet<_> = wanted.map(|(_, to)| to).collect();
        let added = wanted
            .difference(cut)
            .map(|to| format!("route add {to} dev {sink} src {own}\n"));
        let healed = cut
            .difference(&wanted)
            .map(|to| format!("route del {to} dev {sink}\n"));
        ip(&added.chain(healed).collect::<String>())?;
        *cut = wanted;
        Ok(())
    }
}

impl Drop for Routes {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        _ = self.janitor.wait();
    }
}

/// Runs these commands of `ip`, one a line.
pub(crate) fn ip(lines: &str) -> Result<()> {
    let run = || {
        let mut ip = Command::new("ip")
            .args(["-batch", "-"])
            .stdin(Stdio::piped())
            .spawn()?;
        ip.stdin
            .take()
            .context("it has no pipe")?
            .write_all(lines.as_bytes())?;
        ensure!(ip.wait()?.success(), "its error is above");
        Ok(())
    };
    run()
        .context("cannot change the routes with `ip`, which a partition or a [toll] needs, as root")
}
