//! The lab's network: which loopback address means what, and the rules that hosts apply to traffic.
//!
//! An address is `127.cluster.(region, page).number`. Clients use the last page of their region.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener};
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

/// The addresses of one cluster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subnet {
    number: u8,
}

/// Harm done to the bytes that flow from any of `from` to any of `to`, whoever dialled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rule {
    pub from: BTreeSet<Ipv4Addr>,
    pub to: BTreeSet<Ipv4Addr>,
    pub harm: Harm,
}

/// The senders and receivers between which a wire loses every packet.
pub type Cuts = Arc<RwLock<BTreeSet<(Ipv4Addr, Ipv4Addr)>>>;

/// Shares are of the chunks that the proxy reads, each about one TLS record.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Harm {
    /// Nothing arrives. As with TCP, what was sent arrives late if the link heals while both ends still wait.
    Cut,
    /// As a firewall that drops UDP.
    CutDatagrams,
    DelayMs(u64),
    Drop(f64),
    /// Every chunk of more than this many bytes is dropped, which soon breaks its connection.
    DropLarger(usize),
    /// An earlier chunk of the connection is sent again.
    Replay(f64),
    FlipBit(f64),
    /// Connections dialled to `to` reach this host instead; open ones are closed.
    Redirect(Ipv4Addr),
}

const PAGE_BITS: u32 = 5;
const CLIENT_PAGE: u8 = (1 << PAGE_BITS) - 1;
const HOSTS_A_PAGE: usize = 250;
/// Below the kernel's range of temporary ports.
const CLAIM_PORT: u16 = 7000;

impl Subnet {
    /// No other cluster on this machine gets the subnet while the returned socket is open.
    pub fn claim() -> Result<(Self, TcpListener)> {
        let claim = |number| {
            let socket = TcpListener::bind((Ipv4Addr::new(127, number, 0, 0), CLAIM_PORT));
            Some((Self { number }, socket.ok()?))
        };
        // A random start makes it unlikely to follow a cluster whose processes are still dying.
        let free = (100..=250)
            .cycle()
            .skip(rand::random_range(0..150))
            .take(151)
            .find_map(claim);
        free.context("no loopback subnet is free; the lab needs Linux, and runs at most 151 clusters at once")
    }

    pub fn server(&self, region: usize, index: usize) -> Result<Ipv4Addr> {
        let page = u8::try_from(index / HOSTS_A_PAGE)
            .ok()
            .filter(|&page| page < CLIENT_PAGE);
        Ok(self.address(
            region,
            page.context("too many servers for one machine")?,
            index,
        ))
    }

    pub fn client(&self, region: usize, index: usize) -> Ipv4Addr {
        self.address(region, CLIENT_PAGE, index)
    }

    /// Every address that a client in these regions may have.
    pub fn clients(self, regions: usize) -> impl Iterator<Item = Ipv4Addr> {
        (0..regions)
            .flat_map(move |region| (0..HOSTS_A_PAGE).map(move |index| self.client(region, index)))
    }

    fn address(&self, region: usize, page: u8, index: usize) -> Ipv4Addr {
        Ipv4Addr::new(
            127,
            self.number,
            (region as u8) << PAGE_BITS | page,
            (index % HOSTS_A_PAGE) as u8 + 1,
        )
    }
}

impl Rule {
    pub fn new(
        from: impl IntoIterator<Item = Ipv4Addr>,
        to: impl IntoIterator<Item = Ipv4Addr>,
        harm: Harm,
    ) -> Self {
        Self {
            from: from.into_iter().collect(),
            to: to.into_iter().collect(),
            harm,
        }
    }

    /// This rule, and the same for the other direction.
    pub fn both_ways(self) -> [Self; 2] {
        [
            Self {
                from: self.to.clone(),
                to: self.from.clone(),
                harm: self.harm,
            },
            self,
        ]
    }
}

/// The regions of two addresses, if both belong to one cluster. An admin's command belongs to none.
pub fn regions(a: Ipv4Addr, b: Ipv4Addr) -> Option<(usize, usize)> {
    let region = |address: Ipv4Addr| usize::from(address.octets()[2] >> PAGE_BITS);
    (a.octets()[1] == b.octets()[1]).then(|| (region(a), region(b)))
}
