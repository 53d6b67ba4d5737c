//! Kedge as it ships, with authorization, metrics and the audit trail, which cannot be switched off.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use tokio::net::UnixStream;

use super::Work;
use super::{
    http::{self, Dial, Script},
    system::{SERVER_THREADS, System},
};
use crate::bench::Bench;
use crate::bench::operation::APP;
use crate::caller::{Connection, Protocol};
use crate::host::process::Group;
use crate::wait;
use crate::{
    bench::{
        loops::{self, Figures, Loops},
        operation::Shape,
    },
    cluster::Spec,
};

/// Runs `kedge derive`, and expects this key.
struct CommandLane(tokio::process::Command, String);

/// From five nodes up the registry has five replicas, so that it survives as many failures as five of etcd's members.
pub fn start(nodes: usize, kedge: Option<PathBuf>) -> Result<Bench> {
    Bench::start(Spec {
        replicas: if nodes < 5 { 3 } else { 5 },
        threads: Some(SERVER_THREADS),
        kedge,
        ..Spec::new(nodes)
    })
}

impl System for Bench {
    fn measure(&mut self, loops: &Loops, work: Work, shape: Shape) -> Result<Figures> {
        match work {
            Work::Bench(operation) => Bench::measure(self, loops, operation, shape),
            Work::Agent => agent(self, loops, shape),
            Work::Command => command(self, loops, shape),
            Work::Http(_) | Work::Stamped(_) | Work::Traced(_) | Work::Connect => {
                let access = &self.cluster.access;
                let dial = |client: usize, protocol| {
                    let instance = self.cluster.instance(APP, client as u32, 0)?;
                    Ok(Dial {
                        tls: access.tls(&instance, protocol)?,
                        protocol,
                        source: instance.source,
                        address: access.nodes[client % access.nodes.len()]
                            .site
                            .address
                            .clone(),
                    })
                };
                let script = Script::native(&self.derives);
                http::measure(loops, work, shape, &script, dial, || self.cpu_s())
            }
        }
    }
}

fn agent(bench: &Bench, loops: &Loops, shape: Shape) -> Result<Figures> {
    let (group, socket) = (Group::new()?, bench.cluster.folder().join("agent.sock"));
    let mut command = as_service(bench)?;
    command.args(["agent", "--socket"]).arg(&socket);
    let agent = group.spawn(command.stdout(Stdio::null()))?;
    wait::for_ok("the agent listens", || {
        Ok(std::os::unix::net::UnixStream::connect(&socket)?)
    })?;
    let script = Script::native(&bench.derives);
    let connect = async |_| {
        let stream = UnixStream::connect(&socket).await?;
        let connection = Connection::over(stream, Protocol::Http1).await?;
        Ok(vec![http::Lane::new(&script, connection, "localhost")])
    };
    loops.measure(shape.clients, connect, || {
        bench.cpu_s() + agent.usage().cpu_s
    })
}

fn command(bench: &Bench, loops: &Loops, shape: Shape) -> Result<Figures> {
    let ((path, context), key) = bench.derives.iter().next().context("there is no request")?;
    let connect = async |_| {
        let mut command = as_service(bench)?;
        command.args(["derive", path, "--context", context]);
        Ok(vec![CommandLane(
            command.into(),
            BASE64_STANDARD.encode(key),
        )])
    };
    loops.measure(shape.clients, connect, || bench.cpu_s())
}

/// `kedge`, with a new instance's profile.
fn as_service(bench: &Bench) -> Result<Command> {
    let (operator, instance) = (
        &bench.cluster.operator,
        format!("s{}", rand::random::<u64>()),
    );
    let profile = operator.folder.join(format!("{instance}.toml"));
    let out = profile.to_string_lossy();
    operator.run(&["app", "issue", APP, "--instance", &instance, "--out", &out])?;
    let mut command = Command::new(&operator.kedge);
    command.arg("--profile").arg(&profile);
    Ok(command)
}

impl loops::Lane for CommandLane {
    async fn perform(&mut self) -> Result<bool> {
        let output = self.0.output().await?;
        ensure!(
            output.stdout.trim_ascii() == self.1.as_bytes(),
            "`kedge derive` gave a wrong answer: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(true)
    }
}
