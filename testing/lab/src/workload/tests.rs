//! Reading and resizing workload files.

use super::*;

const HARBORLINE: &str = include_str!("../../../workloads/harborline.toml");

#[test]
fn every_shipped_workload_parses() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads");
    for file in crate::host::disk::files(&folder) {
        Workload::read(&folder.join(file), &Overrides::default()).unwrap();
    }
}

#[test]
fn a_byte_order_mark_and_crlf_change_nothing() {
    let workload =
        Workload::parse(&format!("\u{feff}{}", HARBORLINE.replace('\n', "\r\n"))).unwrap();
    assert_eq!(workload.round_trips().unwrap()[2][1], 140.0);
    assert_eq!(workload.faults, Workload::parse(HARBORLINE).unwrap().faults);
}

#[test]
fn mistakes_are_refused_by_name() {
    for (right, wrong, named) in [
        ("app_skew =", "ap_skew =", "ap_skew"),
        ("list_per_s =", "lists_per_s =", "lists_per_s"),
        ("max_join_s =", "max_joins_s =", "max_joins_s"),
        ("do = \"pause\"", "do = \"nap\"", "nap"),
        ("\"region:us-west\"", "\"region:mars\"", "mars"),
        ("\"nodes:3\"", "\"nodes:0\"", "nodes:0"),
        ("put_per_s = 800", "put_per_s = nan", "rate"),
        ("at_s = 190", "at_s = 900", "at_s"),
    ] {
        let error = Workload::parse(&HARBORLINE.replace(right, wrong)).unwrap_err();
        assert!(format!("{error:#}").contains(named), "{error:#}");
    }
}

#[test]
fn overrides_scale_rates_and_fault_sizes() {
    let overrides = Overrides {
        scale: Some(0.1),
        nodes: Some(12),
        ..Overrides::default()
    };
    let workload = Workload::parse(HARBORLINE)
        .unwrap()
        .resized(&overrides)
        .unwrap();
    assert_eq!(workload.phases[0].derive_per_s, 12_000.0);
    assert!(
        workload.faults[2..6]
            .iter()
            .all(|fault| fault.target == Target::Nodes(1))
    );
}

#[test]
fn a_workload_like_another_takes_its_size_and_rates_but_not_its_faults() {
    let folder = tempfile::tempdir().unwrap();
    let read = |text: &str| {
        std::fs::write(folder.path().join("w.toml"), text).unwrap();
        Workload::read(&folder.path().join("w.toml"), &Overrides::default())
    };
    std::fs::write(folder.path().join("base.toml"), HARBORLINE).unwrap();
    let own =
        "like = 'base.toml'\nname = 'own'\nsecrets = 7\n[[phase]]\nseconds = 3\nput_per_s = 1\n";
    let workload = read(own).unwrap();
    assert_eq!(
        (workload.nodes, workload.secrets, workload.seconds()),
        (60, 7, 3.0)
    );
    let phase = &workload.phases[0];
    assert_eq!((phase.derive_per_s, phase.put_per_s), (120_000.0, 1.0));
    assert!(workload.faults.is_empty() && workload.expect.is_empty());
    let error = read(&own.replace("base", "w")).unwrap_err();
    assert!(format!("{error:#}").contains("like"), "{error:#}");
}

#[test]
fn a_second_workloads_faults_follow_the_first_ones_phases() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads/harborline.toml");
    let overrides = Overrides {
        then: vec![path.clone()],
        ..Overrides::default()
    };
    let twice = Workload::read(&path, &overrides).unwrap();
    assert_eq!((twice.seconds(), twice.faults[7].at_s), (480.0, 260.0));
}
