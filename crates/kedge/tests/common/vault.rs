//! A stand-in for the Vault that an import reads.

use std::{
    io::{BufRead as _, BufReader, Write as _},
    net::TcpListener,
    thread,
};

use serde_json::{Value, json};

use crate::common::{Cluster, Ran, Run};

/// Imports `path` from a KV mount of version 1, or of version 2 if `--history` follows it.
/// `answer` gives the rest of a status line, and data.
pub fn from_vault(
    cluster: &Cluster,
    path: &str,
    mut answer: impl FnMut(&str) -> (&'static str, Value) + Send + 'static,
) -> Ran {
    let vault = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", vault.local_addr().unwrap());
    let options = path.contains("--history").then(|| json!({"version": "2"}));
    thread::spawn(move || {
        for mut caller in vault.incoming().flatten() {
            let lines = BufReader::new(&caller).lines().map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            let (status, data) = match head.split(' ').nth(1).unwrap_or_default() {
                target if target.starts_with("/v1/sys/") => (
                    "200 OK",
                    json!({"path": "old/", "type": "kv", "options": options}),
                ),
                target => answer(target.trim_start_matches("/v1/old/")),
            };
            let body = json!({"data": data});
            let _ = write!(
                caller,
                "HTTP/1.1 {status}\r\nConnection: close\r\n\r\n{body}"
            );
        }
    });
    let mut command = cluster.kedge("demo");
    command.env("VAULT_ADDR", address).env("VAULT_TOKEN", "t");
    command
        .args(["import", "--vault"])
        .args(path.split(' '))
        .run()
}
