//! Values that stand in for a secret. Storing one would report success, and lose the secret.

use super::Entry;

/// How such a value starts, and what to do about it.
const STARTS: [(&str, &str); 6] = [
    (
        "ENC[",
        "is still encrypted, by sops or eyaml; decrypt the file first",
    ),
    (
        "EJ[1:",
        "is still encrypted, by ejson; decrypt the file first",
    ),
    (
        "encrypted:B",
        "is still encrypted, by dotenvx; decrypt the file first",
    ),
    (
        "$ANSIBLE_VAULT;",
        "is still encrypted, by Ansible; decrypt the file first",
    ),
    (
        "op://",
        "is a reference to 1Password; run `op inject` on the file first",
    ),
    (
        "ref+vault://",
        "is a reference to Vault; import with --vault",
    ),
];
const MASKS: [&str; 5] = [
    "<sensitive>",
    "(sensitive value)",
    "[redacted]",
    "<redacted>",
    "[masked]",
];

pub fn refuse(entries: &[Entry]) -> Result<(), String> {
    let found = entries
        .iter()
        .find_map(|entry| Some((entry, cause(entry)?)));
    found.map_or(Ok(()), |(entry, cause)| {
        let name: String = entry.name.chars().take(80).collect();
        Err(format!(
            "{name:?} {cause}, or pass --as-is to store that text"
        ))
    })
}

fn cause(entry: &Entry) -> Option<&'static str> {
    let value = &entry.value[..];
    let is_stars = value.len() >= 4 && value.iter().all(|&byte| byte == b'*');
    if is_stars
        || MASKS
            .iter()
            .any(|mask| value.eq_ignore_ascii_case(mask.as_bytes()))
    {
        return Some("is masked; export the real values");
    }
    if entry.name.starts_with("DOTENV_VAULT") {
        return Some("is still encrypted, by dotenv-vault; decrypt the file first");
    }
    let start = STARTS
        .iter()
        .find(|(start, _)| value.starts_with(start.as_bytes()));
    start.map(|(_, cause)| *cause)
}
