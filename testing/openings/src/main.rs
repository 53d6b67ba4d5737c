//! What it costs to open a session and answer its first derive, in each rival way, on loopback.
//! Run it in a network namespace of its own, so that only its packets are counted.

mod one_trip;
mod rig;
mod tls;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let identity = rig::identity();
    for _ in 0..3 {
        tls::over_tcp(&identity);
        tls::in_datagrams(&identity);
        one_trip::in_datagrams(&identity);
    }
    tls::forged();
}
