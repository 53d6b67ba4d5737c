//! `kedge policy`, on real processes.

use std::fs;

use crate::common::{Cluster, Ran, Run, kedge};

const SHOP: &str = r#"[apps.shop]
max_secrets = 500
min_destroy_wait = "14d"
keep_deleted = "36h"
leased_decrypts = ["cards/"]
rates = { reads = 900 }
shares = { stock = ["items/"] }

[apps.shop.roles.api]
write = ["carts/"]
read = ["db/", "items/"]

[apps.stock]
"#;

struct Office(Cluster);

impl Office {
    /// Its admins are `a` and `b`.
    fn with_threshold(threshold: u8) -> Self {
        let office = Self(Cluster::start());
        let admin = office.0.manifest.admin.to_str().unwrap();
        let keys = ["a", "b"].map(|name| {
            let made = office.run(admin, &format!("admin new --json --out {name}"));
            made.json()["key"].as_str().unwrap().to_owned()
        });
        let set = format!("admin set {} --threshold {threshold}", keys.join(" "));
        office.run(admin, &set).ok();
        office
    }

    fn run(&self, admin: &str, line: &str) -> Ran {
        let mut command = kedge(self.0.path(admin));
        command
            .current_dir(self.0.path(""))
            .args(line.split(' '))
            .run()
    }

    fn policy(&self, command: &str, file: impl AsRef<[u8]>) -> Ran {
        fs::write(self.0.path("policy.toml"), file).unwrap();
        self.run("a", &format!("policy {command} policy.toml"))
    }

    fn propose(&self, file: &str) -> String {
        proposal(self.policy("apply --yes --json", file))
    }

    fn sign(&self, proposal: &str) -> Ran {
        self.run("b", &format!("proposal sign {proposal}"))
    }

    fn export(&self) -> String {
        self.run("a", "policy export").ok()
    }
}

fn proposal(proposed: Ran) -> String {
    proposed.fails(8, "");
    let path = proposed.json()["proposal"].take();
    path.as_str().unwrap().rsplit('/').next().unwrap().into()
}

#[test]
fn a_file_is_applied_and_exported_and_changes_no_app_that_it_leaves_out() {
    let office = Office::with_threshold(1);
    office.0.curl("demo", 0).put("kept", "value").ok();
    office.policy("plan", SHOP).fails(4, "");
    office.policy("apply", SHOP).fails(1, "add --yes");
    office.policy("apply --yes", SHOP).ok();
    office
        .run("a", "app can shop write carts/7 --role api")
        .ok();
    office.run("a", "app can stock read @shop/items/7").ok();
    let shop = &office.run("a", "app list --json").json()["apps"]["shop"];
    assert_eq!(shop["quota"]["keep_deleted_s"], 36 * 3600);
    assert_eq!(shop["rates"]["reads"], 900);

    let (exported, marked) = (
        office.export(),
        format!("\u{feff}{}", SHOP.replace('\n', " \r\n")),
    );
    let utf16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
    for same in [exported.as_bytes(), marked.as_bytes(), &utf16] {
        office.policy("plan", same).ok();
    }

    office.run("a", "app revoke other").ok();
    assert!(
        office
            .policy("apply --yes", &exported)
            .ok()
            .contains("revoked")
    );
    office
        .run("a", "app quota shop --versions 50 --max-bytes 9000000000")
        .ok();
    let lowered = [
        "keep_deleted = '0s'",
        "min_destroy_wait = '1d'",
        "versions = 10",
        "max_bytes = 9",
    ];
    for line in lowered {
        let file = format!("[apps.shop]\n{}", lowered.join("\n").replace(line, ""));
        let lacking = format!("line 1: app shop has `{}", line.split(' ').next().unwrap());
        office.policy("apply --yes", file).fails(1, &lacking);
    }
    office
        .policy(
            "apply --yes",
            format!("[apps.shop]\n{}", lowered.join("\n")),
        )
        .ok();
    office
        .run("a", "app can shop write carts/7 --role api")
        .fails(7, "");
    office
        .run("a", "app can stock read @shop/items/7")
        .fails(7, "");
    office.policy("plan", office.export()).ok();
    assert_eq!(
        office.0.kedge("demo").args(["get", "kept"]).run().ok(),
        "value"
    );
    assert_eq!(office.0.curl("other", 0).derive("db").status, 403);
}

#[test]
fn a_mistake_is_named_by_its_line_and_nothing_is_applied() {
    let office = Office::with_threshold(1);
    office.run("a", "app revoke other").ok();
    let before = office.export();
    let prefixes =
        |count, width: usize| Vec::from_iter((0..count).map(|it| format!("{it:0width$}")));
    let large = prefixes(40, 500);
    for (lines, why) in [
        ("[apps.Shop]", "name"),
        ("[apps.shop]", "duplicate"),
        ("max_secret = 1", "unknown field"),
        ("versions = 1", "2 to 1,000"),
        ("keep_deleted = '7'", "such as"),
        ("keep_deleted = “7d”", "curly quote"),
        ("rates.reads = 0", "nonzero"),
        ("roles.api.raed = ['']", "raed"),
        ("roles.api.read = [\n'a/',\n'b/*']", "no pattern"),
        ("roles.api = {}", "1 to 64"),
        (
            &format!("roles.api.read = {:?}", prefixes(65, 2)),
            "1 to 64",
        ),
        (
            &["a", "b", "c", "d"]
                .map(|it| format!("roles.{it}.read = {large:?}"))
                .join("\n"),
            "64 KiB",
        ),
        ("shares.nobody = ['']", "no app nobody"),
        ("shares.stock = ['']", "other apps"),
        ("[apps]\nother = { max_bytes = 1 }", "revoked"),
        ("[cas]\nunknown.mappings = []", "no CA"),
    ] {
        let file = format!("{SHOP}{lines}");
        let refused = office.policy(
            "apply --yes",
            format!("{file}\n[apps.zoo]\nrates.reads = 1"),
        );
        refused.fails(1, &format!("policy.toml, line {}: ", file.lines().count()));
        refused.fails(1, why);
    }
    assert_eq!(office.export(), before);
}

#[test]
fn a_proposal_lapses_whole_once_any_of_its_settings_has_changed_and_not_before() {
    let office = Office::with_threshold(2);
    let rates =
        |reads: u32| proposal(office.run("a", &format!("app rates demo --reads {reads} --json")));
    let file = |reads: u32| office.propose(&format!("apps.demo.rates.reads = {reads}"));
    let both = format!("{SHOP}[apps.demo]\nrates.reads = 7");
    let ways: [&dyn Fn(u32) -> String; 2] = [&rates, &file];
    office.sign(&rates(100)).ok();
    for change in ways {
        let stale = [office.propose(&both), rates(7)];
        office.sign(&change(200)).ok();
        office.sign(&change(100)).ok();
        stale
            .iter()
            .for_each(|it| office.sign(it).fails(1, "has changed since"));
    }
    let stale = office.propose(&both);
    office.sign(&office.propose("[apps.stock]")).ok();
    office.sign(&stale).fails(1, "has changed since");
    assert!(!office.export().contains("shop"));

    let fresh = office.propose(&both);
    office.sign(&office.propose("apps.other.versions = 5")).ok();
    office.sign(&fresh).ok();
    office.policy("plan", &both).ok();
}

#[test]
fn mappings_change_and_no_file_restores_their_ca() {
    let office = Office::with_threshold(2);
    let make_ca = "req -x509 -newkey ed25519 -nodes -subj /CN=own -keyout own.key -out own.pem";
    let mut openssl = std::process::Command::new("openssl");
    openssl
        .current_dir(office.0.path(""))
        .args(make_ca.split(' '))
        .run()
        .ok();
    let added = office.run(
        "a",
        "ca add own.pem --name own --map spiffe://one/{app} --json",
    );
    office.sign(&proposal(added)).ok();
    let first = office.export();
    office
        .sign(&office.propose(&first.replace("//one", "//two")))
        .ok();
    assert!(
        office
            .run("a", "ca list")
            .ok()
            .contains("spiffe://two/{app}")
    );
    let back = office.propose(&first);
    office.run("b", "ca revoke own").ok();
    office.sign(&back).fails(1, "has changed since");
    office.policy("plan", &first).fails(1, "is revoked");
}

fn apps_with_three_roles(count: usize) -> String {
    let role = |app, role| {
        format!(
            "[apps.service-{app}.roles.{role}]\nread = ['config/{role}/', 'database/replica/of-{app}/']\nderive = ['{role}/']\n"
        )
    };
    String::from_iter((0..count).flat_map(|app| ["api", "batch", "deploy"].map(|it| role(app, it))))
}

/// The clock ticks that a server's first thread, which runs its protocol, has used outside the kernel; and those of all its threads.
fn cpu_ticks(pid: u32) -> [u64; 2] {
    [format!("{pid}/task/{pid}"), pid.to_string()].map(|task| {
        let stat = fs::read_to_string(format!("/proc/{task}/stat")).unwrap();
        let utime = stat.rsplit_once(") ").unwrap().1.split(' ').nth(11);
        utime.unwrap().parse().unwrap()
    })
}

/// By CPU time, since on a busy machine a wait would show nothing.
#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_large_policy_is_not_planned_on_the_thread_that_answers_quorum_checks() {
    let office = Office::with_threshold(2);
    let proposal = office.propose(&apps_with_three_roles(12_000));
    let ticks = || {
        Vec::from_iter(
            office
                .0
                .manifest
                .registry
                .iter()
                .map(|it| cpu_ticks(it.pid)),
        )
    };
    let before = ticks();
    office.sign(&proposal).ok();
    let spent = |(old, new): ([u64; 2], [u64; 2])| [0, 1].map(|it| new[it] - old[it]);
    let spent = Vec::from_iter(before.into_iter().zip(ticks()).map(spent));
    assert!(
        spent.iter().any(|[first, all]| 3 * first < 2 * all),
        "{spent:?}"
    );
}

#[test]
fn two_admins_see_and_apply_five_thousand_apps_with_three_roles_each() {
    let office = Office::with_threshold(2);
    let file = apps_with_three_roles(5000);
    let proposal = office.propose(&file);
    let shown = office.run("b", &format!("proposal show {proposal}")).ok();
    assert_eq!(shown.matches("app service-").count(), 20_000);
    office.sign(&proposal).ok();
    office.policy("plan", &file).ok();
    office.run("a", "status --wait 2m").ok();
}

#[test]
fn the_plan_and_each_signer_see_what_a_shorter_file_takes_away() {
    let office = Office::with_threshold(2);
    office.sign(&office.propose(SHOP)).ok();
    let shorter = "[apps.shop]\nmin_destroy_wait = '1d'\nkeep_deleted = '0s'";
    let show = format!("proposal show {}", office.propose(shorter));
    for shown in [office.policy("plan", shorter), office.run("b", &show)] {
        for lost in [
            "destroyed, of 14d",
            "undone, of 36h",
            "right to write",
            "stock's right to read",
        ] {
            assert!(shown.text().contains(lost), "{}", shown.text());
        }
    }
}

#[test]
fn a_proposal_of_an_admin_who_has_left_asks_for_the_signatures_that_carry_it_out() {
    let office = Office::with_threshold(2);
    let waiting = office.propose(SHOP);
    let b = office.run("b", "admin list --json").json()["you"].take();
    let c = office.run("b", "admin new --json --out c").json()["key"].take();
    let set = format!("admin set {b} {c} --threshold 2 --json").replace('"', "");
    office.sign(&proposal(office.run("a", &set))).ok();
    let shown = office.run("b", &format!("proposal show {waiting} --json"));
    assert_eq!(shown.json()["missing_signatures"], 2);
    office.sign(&waiting).fails(8, "");
    office.run("c", &format!("proposal sign {waiting}")).ok();
}

#[test]
fn orders_can_run_side_by_side_from_one_folder() {
    let office = &Office::with_threshold(1);
    std::thread::scope(|scope| {
        for thread in 0..6 {
            scope.spawn(move || {
                for turn in 0..8 {
                    let role = format!("app role demo r{thread}-{turn} --read a");
                    office.run("a", &role).ok();
                }
            });
        }
    });
}

/// Only the registry knows when each setting was last set, and its status does not say.
#[test]
fn proposal_show_notices_a_setting_that_changed_and_came_back() {
    let office = Office::with_threshold(2);
    let versions = |count: u32| office.propose(&format!("apps.demo.versions = {count}"));
    let stale = versions(30);
    office.sign(&versions(20)).ok();
    office.sign(&versions(10)).ok();
    let shown = office.run("b", &format!("proposal show {stale}")).ok();
    office.sign(&stale).fails(1, "has changed since");
    assert!(shown.contains("has changed since"), "it looks fresh");
}

#[test]
fn leases_are_turned_off_by_an_order_or_a_file_and_no_missing_line_turns_them_on() {
    let office = Office::with_threshold(1);
    let derive = || office.0.kedge("demo").args(["derive", "a"]).run().ok();
    let is_off =
        || (office.run("a", "app list").ok()).contains("App demo has its leases turned off");
    let key = derive();
    office
        .run("a", "app lease-derives nobody off")
        .fails(3, "no app nobody");
    office.run("a", "app lease-derives demo off").ok();
    assert!(is_off() && derive() == key);
    office.policy("plan", office.export()).ok();
    office
        .policy("apply --yes", "[apps.demo]")
        .fails(1, "leased_derives = false");
    for are_leased in [true, false] {
        office
            .policy(
                "apply --yes",
                format!("[apps.demo]\nleased_derives = {are_leased}"),
            )
            .ok();
        assert_eq!(is_off(), !are_leased);
    }
}
