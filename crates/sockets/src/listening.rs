//! Listening. The address `[::]` means every address that the machine has, of either family.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
};

use rustix::io::Errno;
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::TcpListener;

/// A whole fleet may connect at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let (socket, local) = socket_for(address, Type::STREAM)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&local)?;
    socket.listen(BACKLOG)?;
    TcpListener::from_std(socket.into())
}

/// A socket for listening on `address`, and what to bind it to once its options are set.
pub fn socket_for(address: SocketAddr, kind: Type) -> io::Result<(Socket, SockAddr)> {
    open(address, |domain| Socket::new(domain, kind, None))
}

fn open(
    address: SocketAddr,
    new: impl Fn(Domain) -> io::Result<Socket>,
) -> io::Result<(Socket, SockAddr)> {
    match new(Domain::for_address(address)) {
        socket if address.ip() != Ipv6Addr::UNSPECIFIED => Ok((socket?, address.into())),
        Ok(socket) => {
            // The default depends on `net.ipv6.bindv6only`.
            socket.set_only_v6(false)?;
            Ok((socket, address.into()))
        }
        // A kernel that was booted with `ipv6.disable=1`.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT) => {
            open((Ipv4Addr::UNSPECIFIED, address.port()).into(), new)
        }
        Err(error) => Err(error),
    }
}

#[test]
fn without_ipv6_everywhere_means_every_ipv4_address() {
    let new = |domain| match domain {
        Domain::IPV6 => Err(Errno::AFNOSUPPORT.into()),
        _ => Socket::new(domain, Type::STREAM, None),
    };
    let (socket, local) = open("[::]:0".parse().unwrap(), new).unwrap();
    socket.bind(&local).unwrap();
    assert_eq!(local.as_socket(), "0.0.0.0:0".parse().ok());
    assert!(open("[::1]:0".parse().unwrap(), new).is_err());
}
