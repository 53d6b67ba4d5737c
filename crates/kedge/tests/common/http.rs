//! A plain client: curl.

use std::{
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::{Value, json};

use super::{Run, Server};

/// A page of a server's metrics port, or nothing if it does not answer.
pub fn page(server: &Server, path: &str) -> String {
    let url = format!("{}{path}", server.metrics);
    Command::new("curl")
        .args(["-s", "--noproxy", "*", &url])
        .run()
        .text()
}

pub fn metric(server: &Server, name: &str) -> Option<f64> {
    let value = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
    page(server, "/metrics").lines().find_map(value)
}

#[derive(Clone)]
pub struct Curl {
    /// Options that say how to connect.
    route: Vec<(&'static str, PathBuf)>,
    url: String,
}

#[derive(Debug)]
pub struct Answer {
    /// 0 if there was no answer.
    pub status: u16,
    pub body: Vec<u8>,
}

impl Curl {
    pub fn new(ca: &Path, pem: &Path, url: &str) -> Self {
        Self {
            route: vec![("--cacert", ca.into()), ("--cert", pem.into())],
            url: url.into(),
        }
    }

    /// To an agent.
    pub fn through(socket: &Path) -> Self {
        Self {
            route: vec![("--unix-socket", socket.into())],
            url: "http://localhost".into(),
        }
    }

    pub fn request(&self, method: &str, path: &str, headers: &[&str], body: &[u8]) -> Answer {
        let mut curl = Command::new("curl");
        curl.args([
            "-s",
            "--noproxy",
            "*",
            "--path-as-is",
            "-m",
            "30",
            "-X",
            method,
        ]);
        curl.args(["-w", "%{stderr}%{http_code}"])
            .arg(format!("{}{path}", self.url));
        for (option, path) in &self.route {
            curl.arg(option).arg(path);
        }
        curl.args(headers.iter().flat_map(|header| ["-H", header]));
        if matches!(method, "PUT" | "POST") {
            curl.args(["--data-binary", "@-"]);
        }
        let ran = curl.feed(body);
        Answer {
            status: ran.stderr.parse().unwrap(),
            body: ran.stdout,
        }
    }

    pub fn get(&self, name: &str) -> Answer {
        self.request("GET", &format!("/v1/secrets/{name}"), &[], b"")
    }

    pub fn put(&self, name: &str, value: &str) -> Answer {
        self.request("PUT", &format!("/v1/secrets/{name}"), &[], value.as_bytes())
    }

    pub fn derive(&self, path: &str) -> Answer {
        let body = json!({"path": path}).to_string();
        self.request("POST", "/v1/derive", &[], body.as_bytes())
    }
}

impl Answer {
    /// The body of an answer that must be 200.
    #[track_caller]
    pub fn ok(&self) -> String {
        let body = String::from_utf8_lossy(&self.body);
        assert_eq!(self.status, 200, "{body}");
        body.into()
    }

    #[track_caller]
    pub fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap()
    }
}
