//! Connections in memory, on a paused clock. Each opens its window as TCP does.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::{
    io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, DuplexStream, duplex},
    sync::Semaphore,
    time::{Instant, sleep},
};

use super::{
    layout::{LIFETIME, MAX_COPIED_BYTES, SIDES, greeting},
    *,
};

const TRIP: Duration = Duration::from_millis(140);
const TOKEN: Token = [7; 16];

/// What is written to the first end comes out of the second.
fn cold_connection() -> (DuplexStream, DuplexStream) {
    let ((near, mut taken), (mut given, far)) = (duplex(4 << 20), duplex(16 << 20));
    tokio::spawn(async move {
        let mut window = vec![0; 14_000];
        // Timers are coarse, so writes of one instant leave together.
        while let Ok(size @ 1..) = {
            sleep(Duration::from_millis(1)).await;
            taken.read(&mut window).await
        } {
            sleep(TRIP / 2).await;
            _ = given.write_all(&window[..size]).await;
            sleep(TRIP / 2).await;
            window.resize(window.len().max(2 * size), 0);
        }
    });
    (near, far)
}

#[derive(Clone)]
struct Way {
    arrivals: Arc<Arrivals<()>>,
    files: Arc<Semaphore>,
    dials: Arc<AtomicUsize>,
    is_expected: Arc<AtomicBool>,
    is_known: bool,
    dial_takes: Duration,
    /// Multiplies that.
    queue: Arc<AtomicUsize>,
    /// Every so many are refused.
    fails_every: usize,
}

impl Default for Way {
    fn default() -> Self {
        Self {
            arrivals: Arc::new(Arrivals::new(SIDES)),
            files: Arc::new(Semaphore::new(SIDES)),
            dials: Arc::default(),
            is_expected: Arc::new(true.into()),
            is_known: true,
            dial_takes: TRIP,
            queue: Arc::new(1.into()),
            fails_every: usize::MAX,
        }
    }
}

impl Dialler for Way {
    fn expects_backlog(&self) -> bool {
        self.is_expected.load(Relaxed)
    }

    fn files(&self) -> &Semaphore {
        &self.files
    }

    async fn dial(&self) -> Option<impl AsyncWrite + Send + Unpin> {
        let number = self.dials.fetch_add(1, Relaxed) + 1;
        sleep(self.dial_takes * self.queue.load(Relaxed) as u32).await;
        let ((near, far), way) = (cold_connection(), self.clone());
        tokio::spawn(async move {
            way.arrivals.greet(far, &|()| way.is_known).await?.await;
            Some(())
        });
        (!number.is_multiple_of(self.fails_every)).then_some(near)
    }
}

struct Pair(Copying<DuplexStream, Way>, Merging<BufReader<DuplexStream>>);

impl Pair {
    async fn new(way: &Way) -> Self {
        let (near, far) = cold_connection();
        let pair = Self(Copying::new(near), Merging::new(BufReader::new(far)));
        sleep(TRIP).await;
        pair.0.allow(TOKEN, way.clone());
        way.arrivals.expect(TOKEN, (), &pair.1);
        pair
    }

    /// Returns the whole round trips until all have arrived unchanged.
    async fn carry(&mut self, bytes: usize) -> u32 {
        let sent = Vec::from_iter((0..bytes).map(|it| (it * it / 251 + it) as u8));
        let (mut came, began) = (vec![0; bytes], Instant::now());
        let write = async {
            for record in sent.chunks(5003) {
                self.0.write_all(record).await.unwrap();
            }
        };
        tokio::join!(write, self.1.read_exact(&mut came)).1.unwrap();
        assert!(came == sent);
        began.elapsed().div_duration_f64(TRIP) as u32
    }
}

#[tokio::test(start_paused = true)]
async fn a_backlog_waits_one_round_trip_for_a_cold_link_and_not_five() {
    let unaided = Way {
        is_expected: Arc::default(),
        ..Way::default()
    };
    assert_eq!(Pair::new(&unaided).await.carry(700_000).await, 5);
    assert_eq!(unaided.dials.load(Relaxed), 0);

    let way = Way::default();
    let mut pair = Pair::new(&way).await;
    assert_eq!(pair.carry(700_000).await, 1);
    // What follows does not wait for the link's own connection either.
    assert!(pair.carry(100_000).await <= 1);
    assert!((SIDES..SIDES + 10).contains(&way.dials.load(Relaxed)));

    sleep(2 * LIFETIME).await;
    assert_eq!(way.files.available_permits(), SIDES);
    assert_eq!(pair.carry(10_000).await, 0);
}

#[tokio::test(start_paused = true)]
async fn the_stream_is_whole_however_much_is_sent_and_whichever_side_connections_fail() {
    for fails_every in [1, 2, 63, usize::MAX] {
        for bytes in [14_001, 300_000, 2 * MAX_COPIED_BYTES + 1] {
            let way = Way {
                fails_every,
                ..Way::default()
            };
            let mut pair = Pair::new(&way).await;
            assert!(pair.carry(bytes).await <= 11);
            pair.carry(50_000).await;
            pair.0.shutdown().await.unwrap();
            assert_eq!(pair.1.read(&mut [0]).await.unwrap(), 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn what_the_window_holds_is_not_copied() {
    let way = Way::default();
    let mut pair = Pair::new(&way).await;
    for (bytes, is_expected) in [(500_000, false), (150_000, true), (150_000, true)] {
        way.is_expected.store(is_expected, Relaxed);
        pair.carry(bytes).await;
        sleep(TRIP / 2).await;
    }
    assert_eq!(way.dials.load(Relaxed), 0);
    // An unused window closes again.
    sleep(LIFETIME).await;
    pair.carry(150_000).await;
    assert!(way.dials.load(Relaxed) > 0);
}

#[tokio::test(start_paused = true)]
async fn nothing_is_copied_over_a_short_way_or_into_a_queue_or_taken_from_a_stranger() {
    let dialling = |dial_takes| Way {
        dial_takes,
        ..Way::default()
    };
    let stranger = Way {
        is_known: false,
        ..Way::default()
    };
    for way in [dialling(TRIP / 20), dialling(2 * TRIP), stranger] {
        assert_eq!(Pair::new(&way).await.carry(700_000).await, 5);
    }
}

#[tokio::test(start_paused = true)]
async fn copying_stops_once_the_way_has_a_queue() {
    let way = Way::default();
    let mut pair = Pair::new(&way).await;
    assert_eq!(pair.carry(700_000).await, 1);
    way.queue.store(3, Relaxed);
    sleep(3 * TRIP).await;
    assert_eq!(way.files.available_permits(), SIDES);
    pair.carry(100_000).await;
}

#[tokio::test(start_paused = true)]
async fn only_the_links_token_gets_a_file_and_only_for_a_while() {
    let (arrivals, link) = (Arrivals::new(1), Merging::new(()));
    arrivals.expect(TOKEN, (), &link);
    let greet = async |bytes: Vec<u8>| {
        arrivals
            .greet(std::io::Cursor::new(bytes), &|()| true)
            .await
    };
    assert!(greet(greeting(&[8; 16], 0)).await.is_none());
    assert!(greet(greeting(&TOKEN, 0)[..20].into()).await.is_none());
    let first = greet([greeting(&TOKEN, u64::MAX), vec![1; 1 << 20]].concat()).await;
    assert!(greet(greeting(&TOKEN, 0)).await.is_none());
    first.unwrap().await;
    assert!(greet(greeting(&TOKEN, 0)).await.is_some());
    drop(link);
    assert!(greet(greeting(&TOKEN, 0)).await.is_none());
}
