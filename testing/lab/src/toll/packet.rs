//! What the wire reads of a packet, and what it counts.

use std::net::Ipv4Addr;

const TCP: u8 = 6;
const SYN: u8 = 0x02;
const ACK: u8 = 0x10;

pub struct Packet {
    /// An address and a port.
    pub from: (Ipv4Addr, u16),
    pub to: (Ipv4Addr, u16),
    pub bytes: Vec<u8>,
    tcp_flags: Option<u8>,
}

/// Packets in some stretch of time, in the order of [`Counts::NAMES`].
#[derive(Clone, Copy, Default)]
pub struct Counts(pub [u64; 10]);

enum Count {
    DatagramsToNodes,
    TcpToNodes,
    Dials,
    ToReplicas,
    ToClients,
    BetweenServers,
    LostOfClients,
    LostOfServers,
    TcpToClients,
    DialsTaken,
}

impl Packet {
    /// `None` unless it is IPv4. The ports of one that is neither TCP nor UDP mean nothing.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let header: &[u8; 20] = bytes.first_chunk().filter(|it| it[0] >> 4 == 4)?;
        let body = bytes.get(usize::from(header[0] & 0xf) * 4..)?;
        let end = |address: usize, port: usize| {
            let address = Ipv4Addr::from(*header[address..].first_chunk::<4>()?);
            Some((
                address,
                u16::from_be_bytes(*body.get(port..)?.first_chunk()?),
            ))
        };
        Some(Self {
            from: end(12, 0)?,
            to: end(16, 2)?,
            tcp_flags: body.get(13).copied().filter(|_| header[9] == TCP),
            bytes: bytes.into(),
        })
    }

    pub fn is_tcp(&self) -> bool {
        self.tcp_flags.is_some()
    }

    pub fn is_dial(&self) -> bool {
        self.tcp_flags.is_some_and(|it| it & (SYN | ACK) == SYN)
    }
}

impl Counts {
    /// The first four are sent by clients. Dials are SYNs, and are among the TCP packets too. The last two are among those
    /// to clients.
    pub const NAMES: [&str; 10] = [
        "datagrams_to_nodes",
        "tcp_to_nodes",
        "dials",
        "to_replicas",
        "to_clients",
        "between_servers",
        "lost_of_clients",
        "lost_of_servers",
        "tcp_to_clients",
        "dials_taken",
    ];

    /// Each end says whether it is a replica, if it is a server.
    pub fn add_sent(&mut self, ends: [Option<bool>; 2], packet: &Packet) {
        let count = match (ends, packet.tcp_flags) {
            ([None, None], _) => return,
            ([Some(_), Some(_)], _) => Count::BetweenServers,
            ([Some(_), None], None) => Count::ToClients,
            ([Some(_), None], Some(flags)) => {
                self.0[Count::TcpToClients as usize] += 1;
                self.0[Count::DialsTaken as usize] += u64::from(flags & SYN != 0);
                Count::ToClients
            }
            ([None, Some(true)], _) => Count::ToReplicas,
            ([None, Some(false)], None) => Count::DatagramsToNodes,
            ([None, Some(false)], Some(_)) => {
                self.0[Count::Dials as usize] += u64::from(packet.is_dial());
                Count::TcpToNodes
            }
        };
        self.0[count as usize] += 1;
    }

    pub fn add_lost(&mut self, ends: [Option<bool>; 2]) {
        let count = match ends {
            [Some(_), Some(_)] => Count::LostOfServers,
            _ => Count::LostOfClients,
        };
        self.0[count as usize] += 1;
    }
}
