//! The platform that gives a workload's clients their tokens, when they log in.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, anyhow};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use kedge_client::Login;
use serde_json::json;

use crate::layout::Operator;

pub const NAME: &str = "lab";
const TOKEN_SECONDS: u64 = 86_400;

pub struct Issuer {
    key: Ed25519KeyPair,
    tokens: PathBuf,
}

impl Issuer {
    /// Every machine that has the cluster's folder gets the same key.
    pub fn of(cluster: &Path) -> Result<Self> {
        let seed = blake3::derive_key("lab issuer", &fs::read(cluster.join("client-ca.key"))?);
        let key = Ed25519KeyPair::from_seed_unchecked(&seed).map_err(|it| anyhow!("{it}"))?;
        let tokens = cluster.join("tokens");
        fs::create_dir_all(&tokens)?;
        Ok(Self { key, tokens })
    }

    /// Lets each instance log in to its own app, and write.
    pub fn introduce(&self, operator: &Operator) -> Result<()> {
        let key =
            json!({"kty": "OKP", "crv": "Ed25519", "x": BASE64.encode(self.key.public_key())});
        let keys = self.tokens.join("keys.json");
        fs::write(&keys, json!({"keys": [key]}).to_string())?;
        let terms = format!(
            "ca add-issuer {NAME} --issuer {NAME} --audience kedge --claim app --claim sub --map oidc://{NAME}/{{app}}/*,write --keys"
        );
        let keys = keys.to_string_lossy();
        operator.run(&Vec::from_iter(terms.split(' ').chain([&*keys])))?;
        Ok(())
    }

    /// Writes the token of an app's instance to a file of its own.
    pub fn login(&self, app: &str, number: u32) -> Result<Login> {
        let end = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + TOKEN_SECONDS;
        let claims = json!({"iss": NAME, "aud": "kedge", "exp": end, "app": app, "sub": format!("i{number}")});
        let parts = [json!({"alg": "EdDSA"}), claims].map(|it| BASE64.encode(it.to_string()));
        let signed = parts.join(".");
        let signature = BASE64.encode(self.key.sign(signed.as_bytes()));
        let token_file = self.tokens.join(number.to_string());
        fs::write(&token_file, format!("{signed}.{signature}"))?;
        Ok(Login {
            issuer: NAME.parse()?,
            token_file,
            secret: None,
            app: None,
            role: None,
        })
    }
}
