//! What a secret has, for a command that may replace it. A value that no disk has must not stop that.

use bytes::Bytes;
use kedge_client::{Client, Code, Error, Values};

pub struct Present {
    pub version: u64,
    /// `None` if it is lost.
    pub value: Option<Bytes>,
}

pub async fn present(client: &Client, name: &str) -> Result<Option<Present>, Error> {
    let (version, value) = match client.get(name).await {
        Ok(secret) => (secret.version, Some(secret.value)),
        Err(error) if error.code == Code::NotFound => return Ok(None),
        Err(error) if error.is_lost_value() => {
            let history = client
                .history(name, Values::None)
                .await?
                .unwrap_or_default();
            (history.revisions.last().ok_or(error)?.version, None)
        }
        Err(error) => return Err(error),
    };
    Ok(Some(Present { version, value }))
}
