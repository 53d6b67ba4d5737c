//! The interfaces. Connections, libraries and agents stay open across orders, as real ones do.

use std::{cell::Cell, collections::HashMap, path::PathBuf};

use kedge_client::{Client, Profile};
use kedge_core::error::Code;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value;

use super::{Answer, people::Person, requests::Request};
use crate::{
    common::{Cluster, Curl, Run as _, Running, kedge, wait_until},
    http::plain::{self, Events, HTTP_1, HTTP_2, Headers, Plain, block_on},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Way {
    Http1,
    Http2,
    Library,
    Agent,
    Vault,
    Command,
}

impl Way {
    pub const ALL: [Self; 6] = [
        Self::Http1,
        Self::Http2,
        Self::Library,
        Self::Agent,
        Self::Vault,
        Self::Command,
    ];
}

pub struct Ways<'a> {
    cluster: &'a Cluster,
    connections: HashMap<(String, Way), Plain>,
    libraries: HashMap<String, Client>,
    agents: HashMap<String, Running>,
    dialled: Cell<usize>,
}

/// Kedge's own HTTP interface, at a node or an agent.
pub struct Http<'a> {
    connection: Option<Plain>,
    dial: &'a dyn Fn() -> Option<Plain>,
}

/// Vault's interface at an agent.
pub struct Vault(Curl);

/// The `kedge` command.
pub struct Command<'a>(&'a Person);

impl<'a> Ways<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        Self {
            cluster,
            connections: HashMap::new(),
            libraries: HashMap::new(),
            agents: HashMap::new(),
            dialled: Cell::new(0),
        }
    }

    /// `None` if that interface lacks the request.
    pub fn ask(&mut self, person: &Person, way: Way, request: &dyn Request) -> Option<Answer> {
        match way {
            Way::Http1 | Way::Http2 | Way::Agent => {
                let socket = (way == Way::Agent).then(|| self.agent(person));
                let dial = || {
                    let node = self.dialled.replace(self.dialled.get() + 1);
                    let node = node % self.cluster.manifest.nodes.len();
                    let protocol = if way == Way::Http2 { HTTP_2 } else { HTTP_1 };
                    match &socket {
                        Some(socket) => Some(Plain::through(socket)),
                        None => {
                            Plain::connect(self.cluster, Some(&person.pem), node, protocol).ok()
                        }
                    }
                };
                let key = (person.label.clone(), way);
                let connection = self.connections.remove(&key);
                let mut http = Http {
                    connection,
                    dial: &dial,
                };
                let answer = request.http(&mut http);
                self.connections.extend(http.connection.map(|it| (key, it)));
                answer
            }
            Way::Library => {
                let profile = || Profile::load(&person.profile).unwrap();
                let start = || block_on(async { Client::from_profile(&profile()).unwrap() });
                request.library(
                    self.libraries
                        .entry(person.label.clone())
                        .or_insert_with(start),
                )
            }
            Way::Vault => request.vault(&Vault(Curl::through(&self.agent(person)))),
            Way::Command => request.command(&Command(person)),
        }
    }

    /// A plain client must connect again to become another app's. The library does so by itself.
    pub fn hang_up(&mut self, person: &Person, way: Way) {
        self.connections.remove(&(person.label.clone(), way));
    }

    fn agent(&mut self, person: &Person) -> PathBuf {
        let socket = person.pem.with_extension("sock");
        self.agents.entry(person.label.clone()).or_insert_with(|| {
            let mut command = kedge(&person.profile);
            command.args(["agent", "--socket"]).arg(&socket);
            let agent = Running::start(&mut command, &person.pem.with_extension("txt"));
            let is_up = || {
                Curl::through(&socket)
                    .request("GET", "/v1/sys/init", &[], b"")
                    .status
                    == 200
            };
            wait_until("an agent", is_up);
            agent
        });
        socket
    }
}

impl Http<'_> {
    pub fn ask(
        &mut self,
        method: &str,
        target: &str,
        headers: Headers,
        body: &str,
    ) -> Result<plain::Answer, Code> {
        let answer = self.send(|it| it.try_ask(method, target, headers, body))?;
        match answer.status {
            200 => Ok(answer),
            _ => Err(code_in(&answer.body)),
        }
    }

    pub fn json(&mut self, method: &str, target: &str, body: &str) -> Answer {
        Ok(self.ask(method, target, &[], body)?.json())
    }

    /// The stream takes the connection with it.
    pub fn watch(&mut self, query: &str) -> Result<Events, Code> {
        let events = self.send(|it| it.try_watch(query, &[]))?;
        self.connection = None;
        events.map_err(|answer| code_in(&answer.body))
    }

    /// A node closes the connections of a client that it has barred, and refuses its next handshake.
    fn send<T>(&mut self, send: impl Fn(&mut Plain) -> hyper::Result<T>) -> Result<T, Code> {
        if let Some(Ok(answer)) = self.connection.as_mut().map(&send) {
            return Ok(answer);
        }
        self.connection = (self.dial)();
        (self.connection.as_mut().and_then(|it| send(it).ok())).ok_or(Code::Forbidden)
    }
}

impl Vault {
    /// The `data` of the answer, if it has any.
    pub fn ask(&self, method: &str, path: &str, body: &Value) -> Answer {
        let (path, body) = (format!("/v1/secret/{path}"), body.to_string());
        let answer = self.0.request(method, &path, &[], body.as_bytes());
        match answer.status {
            200 => Ok(answer.json()["data"].take()),
            204 => Ok(Value::Null),
            400 => Err(Code::Invalid),
            403 => Err(Code::Forbidden),
            404 => Err(Code::NotFound),
            429 | 503 => Err(Code::Unavailable),
            504 => Err(Code::OutcomeUnknown),
            _ => panic!("{answer:?}"),
        }
    }
}

impl Command<'_> {
    pub fn run(&self, arguments: &[&str], input: &str) -> Answer {
        let ran = (kedge(&self.0.profile).arg("--json").args(arguments)).feed(input.as_bytes());
        match ran.stdout.is_empty() {
            true => Err(code_in(ran.stderr.lines().last().unwrap().as_bytes())),
            false => Ok(ran.json()),
        }
    }
}

pub fn wait<T>(call: impl Future<Output = Result<T, kedge_client::Error>>) -> Result<T, Code> {
    block_on(call).map_err(|error| {
        println!("  {error}");
        error.code
    })
}

pub fn escaped(name: &str) -> String {
    utf8_percent_encode(name, NON_ALPHANUMERIC).to_string()
}

fn code_in(error: &[u8]) -> Code {
    let error: Value = serde_json::from_slice(error).unwrap();
    println!("  {}", error["message"]);
    serde_json::from_value(error["code"].clone()).unwrap()
}
