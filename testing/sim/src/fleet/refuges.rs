//! A crowd whose region is lost, with one other region near and one far.

use std::time::Duration;

use tokio::time::Instant;

use super::{CLIENTS, Fleet, USUAL, Udp, nodes::Tunnel};

const ONE_WAY_MS: [u64; 3] = [0, 32, 70];
const ROOMY: Duration = Duration::from_micros(50);

/// Freezes the clients' region. Returns the share on time, and that of the clients which then use the near region.
async fn exile(each_packet_nearby: Duration) -> (f64, f64) {
    let mut fleet = Fleet::sized(Udp::Open, 1, (3, 20));
    for (number, node) in fleet.nodes.iter().enumerate() {
        let mut tunnel = Tunnel::new(ROOMY, Duration::from_secs(2));
        tunnel.delay = Duration::from_millis(ONE_WAY_MS[number]);
        *node.tunnel.lock().unwrap() = Some(tunnel);
    }
    fleet.grow(CLIENTS);
    fleet.clients = fleet.clients.iter().step_by(3).cloned().collect();
    fleet.run(30, 1).await;
    let before = fleet.handshakes();
    (fleet.nodes[1].tunnel.lock().unwrap().iter_mut())
        .for_each(|it| it.each_packet = each_packet_nearby);
    fleet.stall(|entry| entry.region == "region-0", 100);
    let span = fleet.run(10, USUAL).await;
    let on_time = fleet.share(span).await;
    assert!(fleet.handshakes() - before < fleet.clients.len() / 10);
    let mut nearby = 0;
    for client in &fleet.clients[..50] {
        let began = Instant::now();
        client.derive("path", "context", 32).await.unwrap();
        nearby += u32::from(began.elapsed() < Duration::from_millis(100));
    }
    (on_time, f64::from(nearby) / 50.0)
}

#[tokio::test(start_paused = true)]
async fn refugees_stay_in_the_nearest_region_while_it_has_room() {
    let (on_time, nearby) = exile(ROOMY).await;
    assert!(on_time > 0.999 && nearby > 0.95, "{on_time}, {nearby}");
}

/// It then carries three fifths of their packets.
#[tokio::test(start_paused = true)]
async fn refugees_spread_to_a_farther_region_if_the_nearest_lacks_room() {
    let (on_time, _) = exile(12 * ROOMY).await;
    assert!(on_time > 0.94, "{on_time}");
}
