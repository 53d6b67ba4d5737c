//! Earlier releases' executables, built from their commits.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use super::{Cluster, Ran, Run, Server, wait_until};

pub struct Old {
    pub executable: PathBuf,
    pub format: u8,
}

impl Old {
    /// The release that introduced this format.
    pub fn of_format(format: u8) -> Self {
        let commit = [
            "aac122a", "60f6308", "9fd50b1", "22fe5257", "15fab2f7", "51c9e582", "258fb042",
        ][usize::from(format) - 1];
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/build-release");
        let executable = Command::new(script).arg(commit).run().ok().trim().into();
        Self { executable, format }
    }

    pub fn command(&self, profile: &Path) -> Command {
        let mut command = Command::new(&self.executable);
        command.arg("--profile").arg(profile);
        command
    }

    pub fn admin(&self, cluster: &Cluster, arguments: &[&str]) -> Ran {
        let mut command = self.command(&cluster.manifest.admin);
        // The tests revoke instances that nobody has issued.
        command.env("KEDGE_ISSUED_ELSEWHERE", "1");
        command.current_dir(cluster.path("")).args(arguments).run()
    }
}

/// Nodes and replicas in turn, so that each release meets the other in each role.
pub fn servers(cluster: &Cluster) -> Vec<Server> {
    let pairs = (cluster.manifest.nodes.iter()).zip(&cluster.manifest.registry);
    let servers = pairs.flat_map(|(node, replica)| [node, replica]);
    servers.cloned().collect()
}

/// Copies the file that `release allow --json` has named to every server.
pub fn hand_out(cluster: &Cluster, allowed: &Ran) {
    let file = PathBuf::from(allowed.json()["file"].as_str().unwrap());
    for server in servers(cluster) {
        let releases = server.data.with_file_name("releases");
        fs::copy(&file, releases.join(file.file_name().unwrap())).unwrap();
    }
}

pub fn start_as(cluster: &mut Cluster, server: &Server, executable: impl AsRef<Path>) {
    let mut server = server.clone();
    server.command[0] = executable.as_ref().to_str().unwrap().into();
    cluster.restart(&server);
}

pub fn await_log(server: &Server, saying: &str) {
    wait_until(saying, || {
        fs::read_to_string(&server.log).unwrap().contains(saying)
    });
}

/// What no upgrade may change: each app's key, and the values and versions of secrets at rest.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Facts(Vec<String>);

impl Facts {
    pub fn write(cluster: &Cluster) -> Self {
        for (app, value) in [("demo", "1"), ("demo", "2"), ("other", "3"), ("other", "4")] {
            cluster.curl(app, 0).put("kept", value).ok();
        }
        Self::read(cluster, 0)
    }

    #[track_caller]
    pub fn check(&self, cluster: &Cluster) {
        (0..3).for_each(|node| assert_eq!(Self::read(cluster, node).0, self.0));
    }

    fn read(cluster: &Cluster, node: usize) -> Self {
        let of_app = |app| {
            let curl = cluster.curl(app, node);
            let listed = curl.request("GET", "/v1/secrets?prefix=kept", &[], b"");
            let version = listed.json()["secrets"][0]["version"].as_u64().unwrap();
            [
                curl.derive("db/main").json()["key"]
                    .as_str()
                    .unwrap()
                    .into(),
                curl.get("kept").ok(),
                curl.get("kept?version=previous").ok(),
                version.to_string(),
            ]
        };
        Self(["demo", "other"].map(of_app).concat())
    }
}
