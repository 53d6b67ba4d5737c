//! Times AWS's calls at a running agent: `aws_calls PROFILE ADDRESS TOKEN_FILE`. It leaves keys and secrets in the app.
//!
//! One request is in flight. Where the library has the same call, the two take turns.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, bail, ensure};
use aws_credential_types::Credentials;
use aws_sigv4::{
    http_request::{SignableBody, SignableRequest, sign},
    sign::v4::SigningParams,
};
use base64::{Engine, prelude::BASE64_STANDARD};
use kedge_client::{Client, KeyOp, KeyUse, Profile};
use serde_json::{Value, json};

const TIME_FOR_EACH: Duration = Duration::from_millis(250);

struct Agent {
    stream: BufReader<TcpStream>,
    token: String,
    library: Client,
}

/// The library's form of a call.
enum Same {
    None,
    Use(KeyUse),
    Get(String),
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, profile, address, token] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: aws_calls PROFILE ADDRESS TOKEN_FILE");
    };
    let mut agent = Agent {
        stream: BufReader::new(TcpStream::connect(address)?),
        token: std::fs::read_to_string(token)?.trim().into(),
        library: Client::from_profile(&Profile::load(profile)?)?,
    };
    agent.stream.get_ref().set_nodelay(true)?;
    println!("Call, bytes, and the median at the agent, then at the library");
    for size in [32, 4096] {
        ciphers(&mut agent, size).await?;
        proofs(&mut agent, size).await?;
    }
    for size in [32, 65_536] {
        secrets(&mut agent, size).await?;
    }
    Ok(())
}

async fn ciphers(agent: &mut Agent, size: usize) -> Result<()> {
    let (key, data) = (agent.create_key(json!({}))?, vec![7; size]);
    let alias = format!("alias/{key}");
    agent.ask(
        "CreateAlias",
        &json!({"AliasName": alias, "TargetKeyId": key}),
    )?;
    let same = |op, data: Vec<u8>| Same::Use(KeyUse::new(op, &key, data, ""));
    let encrypt = json!({"KeyId": alias, "Plaintext": BASE64_STANDARD.encode(&data)});
    let blob = agent.time("Encrypt", size, encrypt, same(KeyOp::Encrypt, data.clone()));
    let blob = &blob.await?["CiphertextBlob"];
    let sealed = agent.library.encrypt(&key, data, "").await?.to_vec();
    let length = size.min(1024);
    for (call, input, same) in [
        (
            "Decrypt",
            json!({"CiphertextBlob": blob}),
            same(KeyOp::Decrypt, sealed.clone()),
        ),
        (
            "ReEncrypt",
            json!({"CiphertextBlob": blob, "DestinationKeyId": key}),
            same(KeyOp::Rewrap, sealed),
        ),
        (
            "GenerateDataKey",
            json!({"KeyId": key, "NumberOfBytes": length}),
            same(KeyOp::DataKey, Vec::new()),
        ),
        (
            "GenerateRandom",
            json!({"NumberOfBytes": length}),
            Same::None,
        ),
        (
            "UpdateKeyDescription",
            json!({"KeyId": key, "Description": "a".repeat(size)}),
            Same::None,
        ),
        ("DescribeKey", json!({"KeyId": key}), Same::None),
        ("RotateKeyOnDemand", json!({"KeyId": key}), Same::None),
        ("CreateKey", json!({}), Same::None),
        ("ListKeys", json!({}), Same::None),
        ("ListAliases", json!({}), Same::None),
    ] {
        agent.time(call, size, input, same).await?;
    }
    Ok(())
}

async fn proofs(agent: &mut Agent, size: usize) -> Result<()> {
    let signs = [
        "SIGN_VERIFY",
        "SigningAlgorithm",
        "Sign",
        "Verify",
        "Signature",
    ];
    let macs = [
        "GENERATE_VERIFY_MAC",
        "MacAlgorithm",
        "GenerateMac",
        "VerifyMac",
        "Mac",
    ];
    for (spec, algorithm, op, [usage, field, make, check, proof]) in [
        ("HMAC_256", "HMAC_SHA_256", KeyOp::Hmac, macs),
        ("ECC_NIST_P256", "ECDSA_SHA_256", KeyOp::Sign, signs),
        ("ECC_NIST_P384", "ECDSA_SHA_384", KeyOp::Sign, signs),
        ("RSA_2048", "RSASSA_PKCS1_V1_5_SHA_256", KeyOp::Sign, signs),
    ] {
        let key = agent.create_key(json!({"KeySpec": spec, "KeyUsage": usage}))?;
        println!("{spec}:");
        let message = BASE64_STANDARD.encode(vec![7; size]);
        let mut input = json!({"KeyId": key, "Message": message, field: algorithm});
        let same = Same::Use(KeyUse::new(op, &key, vec![7; size], ""));
        input[proof] = agent.time(make, size, input.clone(), same).await?[proof].take();
        agent.time(check, size, input, Same::None).await?;
    }
    Ok(())
}

async fn secrets(agent: &mut Agent, size: usize) -> Result<()> {
    let (folder, value) = (format!("{:x}/", rand::random::<u64>()), "a".repeat(size));
    let names = Vec::from_iter((0..100).map(|it| format!("{folder}{it}")));
    for name in &names {
        agent.ask(
            "CreateSecret",
            &json!({"Name": name, "SecretString": value}),
        )?;
    }
    let name = &names[0];
    for (call, input, same) in [
        (
            "PutSecretValue",
            json!({"SecretId": name, "SecretString": value}),
            Same::None,
        ),
        (
            "GetSecretValue",
            json!({"SecretId": name}),
            Same::Get(name.clone()),
        ),
        ("DescribeSecret", json!({"SecretId": name}), Same::None),
        (
            "BatchGetSecretValue",
            json!({"SecretIdList": names[..20]}),
            Same::None,
        ),
        (
            "ListSecrets",
            json!({"Filters": [{"Key": "name", "Values": [folder]}]}),
            Same::None,
        ),
    ] {
        agent.time(call, size, input, same).await?;
    }
    Ok(())
}

impl Agent {
    fn create_key(&mut self, input: Value) -> Result<String> {
        let id = self.ask("CreateKey", &input)?.0["KeyMetadata"]["KeyId"].take();
        Ok(serde_json::from_value(id)?)
    }

    /// Returns the last answer.
    async fn time(&mut self, call: &str, size: usize, input: Value, same: Same) -> Result<Value> {
        let (end, mut answer) = (Instant::now() + TIME_FOR_EACH, Value::Null);
        let (mut relayed, mut direct) = (Vec::new(), Vec::new());
        while Instant::now() < end {
            let wait;
            (answer, wait) = self.ask(call, &input)?;
            relayed.push(wait);
            let start = Instant::now();
            match &same {
                Same::None => continue,
                Same::Use(asked) => drop(self.library.use_key(asked.clone()).await?),
                Same::Get(name) => drop(self.library.get(name).await?),
            }
            direct.push(start.elapsed());
        }
        println!(
            "{call:22}{size:6}{:>10}{:>10}",
            median(relayed),
            median(direct)
        );
        Ok(answer)
    }

    /// The wait leaves out the caller's own work of signing and parsing.
    fn ask(&mut self, call: &str, input: &Value) -> Result<(Value, Duration)> {
        let request = self.signed(call, &input.to_string())?;
        let (start, mut head) = (Instant::now(), String::new());
        self.stream.get_mut().write_all(request.as_bytes())?;
        while !head.ends_with("\r\n\r\n") {
            ensure!(self.stream.read_line(&mut head)? > 0, "the agent hung up");
        }
        let length = head
            .lines()
            .find_map(|it| it.strip_prefix("content-length: "));
        let mut body = vec![0; length.unwrap_or_default().parse()?];
        self.stream.read_exact(&mut body)?;
        let (wait, answer) = (start.elapsed(), serde_json::from_slice(&body)?);
        ensure!(head.starts_with("HTTP/1.1 200"), "{call}: {answer}");
        Ok((answer, wait))
    }

    fn signed(&self, call: &str, body: &str) -> Result<String> {
        let (service, target) = match call.contains("Secret") {
            true => ("secretsmanager", format!("secretsmanager.{call}")),
            false => ("kms", format!("TrentService.{call}")),
        };
        let headers = [("host", "agent"), ("x-amz-target", &target)];
        let identity = Credentials::new("kedge", &self.token, None, None, "token").into();
        let parameters = (SigningParams::builder()
            .identity(&identity)
            .region("here")
            .name(service))
        .time(SystemTime::now())
        .settings(Default::default());
        let request = SignableRequest::new(
            "POST",
            "/",
            headers.into_iter(),
            SignableBody::Bytes(body.as_bytes()),
        )?;
        let added = sign(request, &parameters.build()?.into())?.into_parts().0;
        let lines = headers.into_iter().chain(added.headers());
        let lines = String::from_iter(lines.map(|(name, value)| format!("{name}: {value}\r\n")));
        Ok(format!(
            "POST / HTTP/1.1\r\n{lines}content-length: {}\r\n\r\n{body}",
            body.len()
        ))
    }
}

fn median(mut waits: Vec<Duration>) -> String {
    waits.sort();
    (waits.get(waits.len() / 2)).map_or_else(String::new, |it| format!("{} µs", it.as_micros()))
}
