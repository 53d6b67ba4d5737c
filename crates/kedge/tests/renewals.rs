//! How long a renewable certificate lasts.

use std::{
    fs,
    time::{Duration, SystemTime},
};

use crate::common::{Cluster, Run, kedge};
use kedge_client::Credential;

#[test]
fn each_use_leaves_a_renewable_certificate_a_whole_lifetime() {
    let (cluster, lifetime) = (Cluster::start(), Duration::from_secs(1001));
    let admin = |line: &str| cluster.admin(&Vec::from_iter(line.split(' '))).ok();
    let term = || {
        let pem = fs::read_to_string(cluster.path("job.pem")).unwrap();
        Credential::from_pem(&pem).unwrap().term().unwrap()
    };
    let validity = || Duration::from_millis(term().ends_ms - term().issued_ms);
    admin("ca renewals on");
    admin("app issue demo --renewable --lifetime 1001s --out job.toml");
    assert_eq!(validity(), lifetime);

    for command in [&["derive", "k"][..], &["renew"]] {
        kedge(cluster.path("job.toml")).args(command).run().ok();
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        assert!(Duration::from_millis(term().ends_ms) > now + lifetime);
        assert_eq!(validity(), Duration::from_secs(1502));
        let latest = (0..1000).map(|_| term().renewal_after()).max().unwrap();
        assert!(!latest.is_zero() && latest + lifetime <= validity());
    }
    admin("app issue demo --renew --out job.toml");
    assert_eq!(validity(), lifetime);
}
