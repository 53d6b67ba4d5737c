//! A whole trail, with its threads and files, for a node that is only a list of blocks.

use std::{
    collections::{BTreeSet, HashMap},
    fs,
    path::Path,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use kedge_audit::{
    Chain, Event, Folder, Owner, Past, Problem, Record, Room, Seen, Subfolder, Trail, Unseen,
    Writes,
};
use kedge_core::{
    audit::{AuditHead, AuditKey, Verb, WriteRecord},
    crypto::{SecretKey, Signed, SigningKey},
    deposit::{Deposit, Terms},
    ids::{AppId, AppName, NodeId},
    log::{Block, ERA_SHIFT, Effect, Header, Key, Notes},
    write::{Outcome, Receipt},
};
use tempfile::TempDir;

const NODE: NodeId = NodeId([1; 16]);
const ROOM: Room = Room {
    folder_bytes: 1 << 20,
    file_bytes: 1 << 17,
};

#[derive(Default)]
struct Node {
    predecessor: Option<AuditHead>,
    deposits: Arc<Mutex<Vec<Signed<Deposit>>>>,
    later_keys: Arc<Mutex<Vec<SecretKey>>>,
    past: Mutex<Option<Vec<Block>>>,
    head: Arc<Mutex<Option<AuditHead>>>,
}

impl Owner for Node {
    fn node(&self) -> NodeId {
        NODE
    }

    fn keys(&self) -> Vec<AuditKey> {
        let mut keys = vec![SecretKey::from_bytes([2; 32])];
        keys.extend(self.later_keys.lock().unwrap().clone());
        AuditKey::all(&keys).collect()
    }

    fn deposits(&self) -> Arc<Vec<Signed<Deposit>>> {
        self.deposits.lock().unwrap().clone().into()
    }

    fn report(&self, head: AuditHead) {
        *self.head.lock().unwrap() = Some(head);
    }

    fn predecessor(&self) -> Option<AuditHead> {
        self.predecessor
    }

    fn time_ms(&self) -> u64 {
        1
    }

    fn app_names(&self) -> HashMap<AppId, AppName> {
        [(pay().id(), pay())].into()
    }

    fn past_blocks(&self) -> Option<Box<dyn Iterator<Item = Block>>> {
        Some(Box::new(
            self.past.lock().unwrap().take()?.into_iter().rev(),
        ))
    }
}

fn pay() -> AppName {
    "pay".parse().unwrap()
}

fn until(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_so() {
        assert!(Instant::now() < deadline);
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn start(folder: &TempDir, node: Node) -> Trail {
    Trail::start(Subfolder::at(folder.path()).unwrap(), ROOM, node, 1).unwrap()
}

fn close(trail: &Trail, records: u64) {
    until(|| trail.records() == records);
    trail.close();
    until(|| trail.is_closed());
}

fn read(folders: &[&Path], heads: &[AuditHead], mut each: impl FnMut(Record<'_>)) -> Vec<Chain> {
    let mut files = Folder::default();
    folders.iter().for_each(|it| files.add(it).unwrap());
    let read = files.read(NODE, &Node::default().keys(), heads, |it| each(it.record));
    read.unwrap()
}

fn bytes_in(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).unwrap();
    let sizes = files.filter_map(|file| file.ok()?.metadata().ok());
    sizes.map(|it| it.len()).sum()
}

/// In each, the first delete is an expiry and the second a client's.
fn blocks(count: u64, has_records: bool) -> Vec<Block> {
    let next = |parent: &mut Header, _| {
        let version = parent.version + 2;
        let delete = |name, version| Effect::Delete {
            key: Key::secret(pay().id(), name),
            version,
        };
        let receipt = Receipt {
            ticket: 0,
            write: [0; 16],
            request: [0; 16],
            outcome: Outcome::Done { version },
        };
        let mut section = Vec::new();
        let record = WriteRecord {
            time_ms: 1,
            app: "pay",
            instance: "web",
            verb: Verb::Delete,
            name: "old",
            version,
        };
        has_records.then(|| record.append_to(&mut section));
        let header = Header {
            height: parent.height + 1,
            parent: parent.head().hash,
            version,
            ..Header::default()
        };
        let effects = vec![delete("expired", version - 1), delete("old", version)];
        let block = Block::of(
            header,
            &effects,
            Notes {
                receipts: vec![receipt],
                audit: section.into(),
                ..Notes::default()
            },
        );
        *parent = block.header().clone();
        Some(block)
    };
    (0..count).scan(Header::genesis(), next).collect()
}

#[test]
fn a_flood_displaces_only_its_own_oldest_reads() {
    let (folder, archive, node) = (
        TempDir::new().unwrap(),
        TempDir::new().unwrap(),
        Node::default(),
    );
    let foreign = folder
        .path()
        .join(format!("{NODE}-{}-0.audit", "07".repeat(16)));
    fs::write(&foreign, [9; 100]).unwrap();
    let head = node.head.clone();
    let trail = start(&folder, node);
    // A node's first batch has no record.
    until(|| head.lock().unwrap().is_some());
    let (log, name, rounds) = (trail.log(0), "n".repeat(500), 8);
    for time_ms in 0..rounds {
        let record = |app, event| Record {
            time_ms,
            app,
            instance: "web",
            request_id: "",
            event,
        };
        let version = Ok(time_ms);
        log.record(&record("pay", Event::Get { name: "a", version }));
        log.record(&record("noisy", Event::Put { name: "a", version }));
        (0..600).for_each(|_| log.record(&record("noisy", Event::List { prefix: &name })));
        until(|| trail.unwritten_bytes() == 0);
        for file in fs::read_dir(folder.path()).unwrap().flatten() {
            let _ = fs::copy(file.path(), archive.path().join(file.file_name()));
        }
    }
    close(&trail, 602 * rounds);
    until(|| bytes_in(folder.path()) <= ROOM.folder_bytes);
    assert_eq!(fs::read(&foreign).unwrap(), [9; 100]);

    let heads = [head.lock().unwrap().unwrap()];
    let (mut modest, mut flood_times) = (0, BTreeSet::new());
    let chains = read(&[folder.path()], &heads, |record| match record.event {
        Event::List { .. } => drop(flood_times.insert(record.time_ms)),
        _ => modest += 1,
    });
    assert_eq!(modest, 2 * rounds);
    let oldest = *flood_times.first().unwrap();
    assert!(oldest > 0 && flood_times.into_iter().eq(oldest..rounds));
    let records = 602 * rounds - chains[0].records;
    assert_eq!(chains[0].problems, [Problem::Removed { records }]);

    let with_copies = read(&[folder.path(), archive.path()], &heads, |_| {}).remove(0);
    assert_eq!(
        (with_copies.records, with_copies.problems),
        (602 * rounds, vec![])
    );

    for file in fs::read_dir(folder.path()).unwrap().flatten() {
        if file.path().to_string_lossy().ends_with(".kept.audit") {
            fs::remove_file(file.path()).unwrap();
        }
    }
    let problems = read(&[folder.path()], &heads, |_| {}).remove(0).problems;
    assert!(matches!(problems[..], [Problem::Missing { first: 1, .. }]));
}

#[test]
fn a_chain_names_its_predecessor_even_after_a_flood_of_records_without_an_app() {
    let predecessor = AuditHead {
        chain: Default::default(),
        batches: 2,
        records: 7,
        hash: Default::default(),
    };
    let node = Node {
        predecessor: Some(predecessor),
        ..Node::default()
    };
    let folder = TempDir::new().unwrap();
    let (trail, why) = (start(&folder, node), "n".repeat(500));
    let refusal = Record {
        time_ms: 1,
        app: "",
        instance: "",
        request_id: "",
        event: Event::CertificateRefused {
            from: [127, 0, 0, 1].into(),
            why: &why,
        },
    };
    for _ in 0..8 {
        (0..600).for_each(|_| trail.log(0).record(&refusal));
        until(|| trail.unwritten_bytes() == 0);
    }
    close(&trail, 8 * 600);
    until(|| bytes_in(folder.path()) <= ROOM.folder_bytes);
    let chains = read(&[folder.path()], &[], |_| {});
    let earlier = chains.iter().find(|it| it.chain == predecessor.chain);
    assert_eq!(
        earlier.unwrap().problems,
        [Problem::Missing { first: 1, last: 7 }]
    );
}

#[test]
fn a_boot_records_the_blocks_that_the_last_one_did_not() {
    let (folder, blocks) = (TempDir::new().unwrap(), blocks(6, true));
    let boot = |past: &[Block], live: &[Block], records| {
        let node = Node {
            past: Some(past.to_vec()).into(),
            ..Node::default()
        };
        let trail = start(&folder, node);
        live.iter().for_each(|block| trail.applied(block));
        close(&trail, records);
    };
    boot(&[], &blocks[..2], 2);
    boot(&blocks[..5], &blocks[5..], 4);

    let (mut writes, mut versions) = (Writes::default(), Vec::new());
    read(&[folder.path()], &[], |record| {
        writes.note(&record);
        assert_eq!((record.app, record.instance), ("pay", "web"));
        versions.extend(record.write().map(|(.., version)| version));
    });
    versions.sort();
    assert_eq!(versions, [2, 4, 6, 8, 10, 12]);
    assert_eq!((writes.span(), writes.gaps().count()), (Some(2..=12), 0));
}

#[test]
fn a_stored_block_that_names_no_writer_gives_a_record_by_its_receipts() {
    let (folder, mut found) = (TempDir::new().unwrap(), Vec::new());
    let trail = start(&folder, Node::default());
    trail.applied(&blocks(1, false)[0]);
    close(&trail, 1);
    read(&[folder.path()], &[], |record| {
        found.push(record.app == "pay" && record.write() == Some((Verb::Delete, "old", 2)));
    });
    assert_eq!(found, [true]);
}

#[test]
fn versions_without_a_record_show_but_those_that_a_recovery_skips_do_not() {
    let (mut writes, era) = (Writes::default(), 1 << ERA_SHIFT);
    let late = 3 * era + (77 << 21);
    for (after, through) in [
        (0, 3),
        (5, 6),
        (era, era + 1),
        (2 * era + 2, 2 * era + 3),
        (late, late + 1),
    ] {
        let write = None;
        writes.note(&Record {
            time_ms: 1,
            app: "",
            instance: "",
            request_id: "",
            event: Event::Applied {
                after,
                through,
                write,
            },
        });
    }
    assert!(writes.gaps().eq([4..=5, 2 * era + 1..=2 * era + 2]));
}

/// One boot, which makes so many records of 1 KB at each time, in batches of their own.
fn boot(folder: &TempDir, spells: &[(u64, u64)]) -> AuditHead {
    let node = Node::default();
    let (head, trail) = (node.head.clone(), start(folder, node));
    let (head, prefix) = (|| *head.lock().unwrap(), "n".repeat(1000));
    for &(time_ms, count) in spells {
        for number in 0..count {
            trail.log(0).record(&Record {
                time_ms,
                app: if number % 8 == 0 { "modest" } else { "flood" },
                instance: "web",
                request_id: "",
                event: Event::List { prefix: &prefix },
            });
        }
        until(|| {
            head().is_some_and(|it| it.records == trail.records()) && trail.unwritten_bytes() == 0
        });
    }
    close(&trail, trail.records());
    until(|| bytes_in(folder.path()) <= ROOM.folder_bytes);
    head().unwrap()
}

/// The bytes that were sent, the records from that time on, and the problems.
fn export(
    folder: &TempDir,
    heads: &[AuditHead],
    [node_ms, reader_ms]: [u64; 2],
) -> (u64, usize, Vec<Problem>) {
    let (place, keys) = (
        Subfolder::at(folder.path()).unwrap(),
        Node::default().keys(),
    );
    let (copy, old) = (
        TempDir::new().unwrap(),
        Past::default().before(node_ms, &place, &keys),
    );
    for piece in Unseen::new(&place, Seen::default())
        .unwrap()
        .without(old.unwrap())
    {
        kedge_audit::spool(copy.path(), &piece.unwrap()).unwrap();
    }
    let (mut files, mut recent) = (Folder::default(), 0);
    files.add(copy.path()).unwrap();
    files.since_ms = reader_ms;
    let chains = files.read(NODE, &keys, heads, |it| {
        recent += usize::from(it.record.time_ms >= reader_ms)
    });
    let problems = chains.unwrap().into_iter().flat_map(|it| it.problems);
    (bytes_in(copy.path()), recent, problems.collect())
}

#[test]
fn an_export_of_the_last_records_leaves_a_full_trail_where_it_is() {
    let folder = TempDir::new().unwrap();
    let flood = |time_ms, spells| vec![(time_ms, 128); spells];
    let heads = [
        boot(&folder, &[flood(10, 4), vec![(10, 1)]].concat()),
        boot(
            &folder,
            &[flood(20, 8), vec![(20, 1), (20, 1), (30, 2), (31, 1)]].concat(),
        ),
    ];
    let (all, _, problems) = export(&folder, &heads, [0; 2]);
    assert!(
        all > 700_000 && matches!(problems[0], Problem::Removed { .. }),
        "{all}"
    );
    let (sent, recent, problems) = export(&folder, &heads, [30; 2]);
    assert_eq!((recent, problems), (3, vec![]));
    // The last run of the first chain, and three batches of the second.
    assert!(sent < 80_000, "{sent}");
}

#[test]
fn no_recent_record_is_passed_over_whatever_the_order_of_times_or_the_node_sends() {
    let folder = TempDir::new().unwrap();
    let heads = [boot(
        &folder,
        &[(10, 1), (30, 2), (10, 1), (10, 1), (40, 1), (50, 1)],
    )];
    let (_, recent, problems) = export(&folder, &heads, [20; 2]);
    assert_eq!((recent, problems), (4, vec![]));
    let (.., problems) = export(&folder, &heads, [45, 20]);
    assert_eq!(problems, [Problem::Missing { first: 1, last: 5 }]);
}

/// Reads wait while a record is overdue.
#[test]
fn a_stalled_sealer_leaves_its_records_overdue() {
    let (folder, node) = (TempDir::new().unwrap(), Node::default());
    let head = node.head.clone();
    let trail = start(&folder, node);
    let record = |time_ms| Record {
        time_ms,
        app: "pay",
        instance: "web",
        request_id: "",
        event: Event::Get {
            name: "a",
            version: Ok(1),
        },
    };
    let log = trail.log(0);
    until(|| !log.is_overdue(1));
    // The sealer waits for this lock before it reports or writes a batch.
    let stall = head.lock().unwrap();
    [1000, 4000]
        .into_iter()
        .for_each(|it| log.record(&record(it)));
    assert!(!log.is_overdue(2000) && log.is_overdue(4000));
    drop(stall);
    until(|| !log.is_overdue(60_000));
}

#[test]
fn a_boots_first_read_waits_for_a_reported_head() {
    let (folder, node) = (TempDir::new().unwrap(), Node::default());
    let head = node.head.clone();
    let stall = head.lock().unwrap();
    let log = start(&folder, node).log(0);
    assert!(log.is_overdue(1));
    drop(stall);
    until(|| !log.is_overdue(1));
    assert!(head.lock().unwrap().is_some());
}

/// As at the raise to format 7, which changes no key.
#[test]
fn a_deposit_that_comes_in_mid_file_is_stored_with_the_next_batch() {
    let (folder, node) = (TempDir::new().unwrap(), Node::default());
    let (deposits, key) = (node.deposits.clone(), node.keys().remove(0));
    let trail = start(&folder, node);
    until(|| bytes_in(folder.path()) > 0);
    // The thread that makes room has had its look at the new file.
    std::thread::sleep(Duration::from_millis(200));

    let terms = Terms {
        node: NODE,
        generation: 0,
        key: key.fingerprint(),
        readers: BTreeSet::new(),
    };
    let deposit = Deposit::new(terms, &key, &BTreeSet::new(), &mut rand::rng()).unwrap();
    let deposit = SigningKey::from_seed(&key.key).sign(&Default::default(), deposit);
    deposits.lock().unwrap().push(deposit.clone());
    close(&trail, 0);
    let mut files = Folder::default();
    files.add(folder.path()).unwrap();
    assert_eq!(files.deposits, [deposit]);

    // A reader gets it unless the registry has its key. It gets no piece of a file that it has.
    let end = files
        .read(NODE, std::slice::from_ref(&key), &[], |_| {})
        .unwrap()[0]
        .end;
    let (place, mut seen) = (Subfolder::at(folder.path()).unwrap(), Seen::default());
    seen.chains.insert(end.chain, end);
    let pieces = |keys: &[AuditKey]| {
        let unseen = Unseen::new(&place, seen.clone()).unwrap();
        unseen.without_deposits_of(keys).count()
    };
    assert_eq!([pieces(&[]), pieces(&[key])], [1, 0]);
}

#[test]
fn a_trail_has_only_the_writes_that_its_steward_has_not_recorded() {
    let ([own, other], blocks) = ([(); 2].map(|()| TempDir::new().unwrap()), blocks(3, true));
    let [trail, steward] = [&own, &other].map(|it| start(it, Node::default()));
    trail.tie().set_withholding(true);
    blocks[..2].iter().for_each(|it| steward.applied(it));
    until(|| {
        steward
            .tie()
            .recorded()
            .last()
            .is_some_and(|it| it.end == 5)
    });
    trail.tie().note_vouched(steward.tie().recorded());
    blocks.iter().for_each(|it| trail.applied(it));
    until(|| trail.tie().awaits_a_steward() || trail.records() > 0);
    trail.close();
    until(|| trail.is_closed());
    let versions = |folder: &TempDir| {
        let mut versions = Vec::new();
        read(&[folder.path()], &[], |it| {
            versions.extend(it.write().map(|it| it.2))
        });
        versions
    };
    assert_eq!(versions(&other), [2, 4]);
    assert_eq!(versions(&own), [6]);
}

#[test]
fn a_closed_trail_begins_no_chain_for_a_new_key() {
    let (folder, mut node) = (TempDir::new().unwrap(), Node::default());
    node.predecessor = Some(AuditHead {
        chain: Default::default(),
        batches: 2,
        records: 7,
        hash: Default::default(),
    });
    let (head, keys) = (node.head.clone(), node.later_keys.clone());
    let trail = start(&folder, node);
    until(|| head.lock().unwrap().is_some());
    close(&trail, 0);
    let last = *head.lock().unwrap();
    keys.lock().unwrap().push(SecretKey::from_bytes([3; 32]));
    // Three of the sealer's turns.
    std::thread::sleep(Duration::from_millis(750));
    assert_eq!(*head.lock().unwrap(), last);
}
