//! Lets `testing/independent/answers` call the library. Its one argument is a profile.
//!
//! Each line of input is a call, such as `["read", "db/"]`, and is answered as by `kedge --json`.

use base64::{Engine as _, prelude::BASE64_STANDARD};
use kedge_client::{Client, Error, Part, Profile, Selection};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt as _, BufReader, stdin};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let profile = std::env::args().nth(1).ok_or("give a profile")?;
    let client = Client::from_profile(&Profile::load(profile)?)?;
    let mut lines = BufReader::new(stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        match answer(&client, &serde_json::from_str(&line)?).await {
            Ok(answer) => println!("{answer}"),
            Err(error) => println!("{}", json!({"code": error.code, "message": error.message})),
        }
    }
    Ok(())
}

async fn answer(client: &Client, call: &Value) -> Result<Value, Error> {
    let subject = call[1].as_str().unwrap_or_default();
    Ok(match call[0].as_str() {
        Some("get") => {
            let found = client.get(subject).await?;
            secret(subject, found.version, &found.value)
        }
        Some("read") => {
            let found = client.read(Selection::prefix(subject)).await?.secrets;
            let secrets = found
                .iter()
                .map(|it| secret(&it.name, it.version, &it.value));
            json!({"secrets": secrets.collect::<Value>()})
        }
        Some("write") => {
            let parts = call[1]["writes"].as_array().into_iter().flatten().map(part);
            json!({"version": client.write_all(parts.collect()).await?.version})
        }
        Some("watch") => {
            let mut watch = client.watch(subject, call[2].as_u64()).await?;
            loop {
                for it in watch.next_through_outages().await?.changes {
                    let change =
                        json!({"name": it.name, "version": it.version, "deleted": it.deleted});
                    println!("{change}");
                }
            }
        }
        _ => panic!("{call} is no call"),
    })
}

fn secret(name: &str, version: u64, value: &[u8]) -> Value {
    json!({"name": name, "version": version, "value": BASE64_STANDARD.encode(value)})
}

fn part(entry: &Value) -> Part {
    let name = entry["name"].as_str().expect("an entry has a name");
    match entry["value"].as_str() {
        Some(value) => Part::put(name, BASE64_STANDARD.decode(value).expect("it is base64")),
        None => Part::delete(name),
    }
}
