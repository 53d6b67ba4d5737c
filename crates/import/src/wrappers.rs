//! JSON in which another tool wraps secrets. Its top-level fields are not the secrets.

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::value::RawValue;

use super::{
    Entry,
    json::{self, Field},
};

/// The fields by which a wrapper is known, and what it is.
const REFUSED: &[(&[&str], &str)] = &[
    (
        &["sops"],
        "still encrypted, by sops; import the output of `sops decrypt`",
    ),
    (
        &["apiVersion", "kind"],
        "Kubernetes' JSON, but not one Secret; import each `kubectl get secret NAME -o json`",
    ),
    (
        &["ARN", "Name"],
        "from AWS Secrets Manager, with no SecretString; import the output of `get-secret-value`, or store a binary secret with `kedge put`",
    ),
    (
        &["SecretValues"],
        "a batch from AWS Secrets Manager; import each `get-secret-value`",
    ),
    (
        &["SecretList"],
        "a list from AWS Secrets Manager, without values; import each `get-secret-value`",
    ),
    (
        &["Parameter"],
        "from AWS Parameter Store; pass its decrypted Value to `kedge put`",
    ),
    (
        &["Parameters"],
        "from AWS Parameter Store; convert it with `jq '.Parameters | map({(.Name[1:]): .Value}) | add'`",
    ),
    (
        &["request_id", "lease_id", "data"],
        "an answer from Vault; import with --vault",
    ),
    (
        &["attributes", "id", "value"],
        "from Azure Key Vault; pass its value to `kedge put`",
    ),
    (
        &["name", "payload"],
        "from Google Secret Manager; pass its decoded payload to `kedge put`",
    ),
    (
        &["private_key", "private_key_id", "client_email"],
        "one Google service account's key; store all of it with `kedge put`",
    ),
    (
        &["terraform_version"],
        "Terraform's state; convert `terraform output -json` with `jq 'map_values(.value)'`",
    ),
    (
        &["encrypted", "items"],
        "an export from Bitwarden; convert it to one object of names and values",
    ),
    (
        &["vault", "category", "fields"],
        "an item from 1Password; convert it to one object of names and values",
    ),
    (
        &["header", "kvs"],
        r#"from etcd, in base64; convert it with `jq '.kvs | map({(.key | @base64d | ltrimstr("/")): (.value // "" | @base64d)}) | add'` if all values are text"#,
    ),
    (
        &["action", "node"],
        "from etcd's old interface; convert it to one object of names and values",
    ),
    (
        &["Namespace", "Path", "Items"],
        "a variable from Nomad; convert it with `jq .Items`",
    ),
    (
        &["IsEncrypted", "Values"],
        "Azure Functions' settings; convert them with `jq .Values`",
    ),
    (
        &["_postman_variable_scope", "values"],
        "an environment from Postman; convert it with `jq '.values | from_entries'`",
    ),
    (
        &["version", "deployment"],
        "Pulumi's state; convert `pulumi config --show-secrets --json` with `jq 'map_values(.value)'`",
    ),
    (
        &["data", "metadata"],
        "an answer from Vault; import with --vault",
    ),
    (
        &["version", "secrets"],
        "from `kedge read` or `list`; convert `read --json` with `jq '.secrets | map({(.name): (.value | @base64d)}) | add'` if all values are text",
    ),
];
/// Wrappers around each value.
const REFUSED_EACH: &[(&[&str], &str)] = &[
    (
        &["secret", "value"],
        "Pulumi's configuration; convert `pulumi config --show-secrets --json` with `jq 'map_values(.value)'`",
    ),
    (
        &["sensitive", "type", "value"],
        "Terraform's output; convert it with `jq 'map_values(.value)'`",
    ),
    (
        &["computed"],
        "Doppler's listing; convert it with `jq 'map_values(.computed)'`",
    ),
];

const ENVELOPES: &[&str] = &[
    "data",
    "entries",
    "items",
    "payload",
    "response",
    "result",
    "results",
    "secrets",
    "values",
    "variables",
];

/// The secrets inside a known wrapper, or else the object's own fields.
pub fn parse(text: &str) -> Result<Vec<Entry>, String> {
    let fields = json::fields(text)?;
    let refusal = |what| format!("it is {what}; or pass --as-is to store its fields as they are");
    let is_secret = field(&fields, "kind") == Some("\"Secret\"") && has(&fields, &["apiVersion"]);
    if is_secret && !has(&fields, &["sops"]) {
        return kubernetes(&fields);
    }
    let string = |name| serde_json::from_str::<String>(field(&fields, name)?).ok();
    if let Some(text) = string("SecretString") {
        return aws(string("Name").as_deref(), &text);
    }
    // Where the words are few and ordinary, the last must hold an object or a list to be more than a secret's name.
    let is_known = |names: &[&str]| {
        let nests = |name| field(&fields, name).is_some_and(|it| it.starts_with(['{', '[']));
        has(&fields, names)
            && match names {
                ["apiVersion" | "ARN" | "encrypted", _] | ["terraform_version"] => true,
                [name] | [_, name] => nests(name),
                _ => true,
            }
    };
    let header = field(&fields, "header").and_then(|it| json::fields(it).ok());
    if header.is_some_and(|it| has(&it, &["cluster_id"])) && !has(&fields, &["kvs"]) {
        return Err(refusal("an answer from etcd that holds no keys"));
    }
    let wraps_each = |names: &[&str]| {
        let wraps =
            |(_, value): &Field| json::fields(value.get()).is_ok_and(|inner| has(&inner, names));
        !fields.is_empty() && fields.iter().all(wraps)
    };
    let whole = REFUSED.iter().find(|(names, _)| is_known(names));
    match whole.or_else(|| REFUSED_EACH.iter().find(|(names, _)| wraps_each(names))) {
        Some((_, what)) => Err(refusal(what)),
        None if is_envelope(&fields) => Err(refusal(
            "probably some tool's wrapper, whose nested part would become one secret; convert it to one object of names and values",
        )),
        None => json::entries(fields),
    }
}

/// One nested part with no text beside it, which has an envelope's name or is a list of names and values.
fn is_envelope(fields: &[Field]) -> bool {
    let mut held = (fields.iter()).filter(|it| it.1.get().starts_with(['{', '[', '"']));
    let (Some((name, value)), None) = (held.next(), held.next()) else {
        return false;
    };
    let items = serde_json::from_str::<Vec<&RawValue>>(value.get()).unwrap_or_default();
    let first = items.first().and_then(|it| json::fields(it.get()).ok());
    let is_pair = |it: Vec<Field>| has(&it, &["name", "value"]) || has(&it, &["key", "value"]);
    let is_named = ENVELOPES.iter().any(|it| it.eq_ignore_ascii_case(name));
    first.is_some_and(is_pair) || (is_named && !value.get().starts_with('"'))
}

/// As in Kubernetes, `stringData` wins over `data`.
fn kubernetes(fields: &[Field]) -> Result<Vec<Entry>, String> {
    let part = |name| field(fields, name).map_or(Ok(Vec::new()), json::parse);
    let (mut encoded, plain) = (part("data")?, part("stringData")?);
    encoded.retain(|entry| plain.iter().all(|it| it.name != entry.name));
    for Entry { name, value } in &mut encoded {
        let unwrapped: Vec<_> = (value.iter().copied())
            .filter(|byte| !b"\r\n".contains(byte))
            .collect();
        let decoded = BASE64_STANDARD.decode(unwrapped);
        *value = decoded
            .map_err(|_| format!("{name:?} is not base64, as a Kubernetes Secret's data must be"))?
            .into();
    }
    encoded.extend(plain);
    Ok(encoded)
}

/// AWS's console saves key/value pairs as a JSON object. Other text is one secret.
fn aws(name: Option<&str>, text: &str) -> Result<Vec<Entry>, String> {
    if let Ok(fields) = json::fields(text) {
        return json::entries(fields).map_err(|why| format!("in AWS's SecretString: {why}"));
    }
    let name = name.ok_or("AWS's SecretString comes without its Name; use `kedge put`")?;
    Ok(vec![Entry {
        name: name.trim_start_matches('/').into(),
        value: text.to_owned().into(),
    }])
}

fn has(fields: &[Field], names: &[&str]) -> bool {
    names.iter().all(|name| field(fields, name).is_some())
}

/// As JSON text.
fn field<'a>(fields: &[Field<'a>], name: &str) -> Option<&'a str> {
    let (_, value) = fields.iter().find(|(key, _)| key == name)?;
    Some(value.get()).filter(|&value| value != "null")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(text: &str) -> Vec<String> {
        let pair = |it: Entry| format!("{}={}", it.name, it.value.escape_ascii());
        parse(text).unwrap().into_iter().map(pair).collect()
    }

    #[test]
    fn a_known_wrapper_gives_only_what_it_wraps() {
        let secret = r#"{"apiVersion": "v1", "kind": "Secret", "metadata": {"creationTimestamp": null},
            "data": {"a": "/wA=", "b": "b2xk"}, "stringData": {"b": "new"}}"#;
        assert_eq!(pairs(secret), [r"a=\xff\x00", "b=new"]);
        assert_eq!(
            pairs(r#"{"ARN": "a", "Name": "n", "SecretString": "{\"k\": \"v\"}"}"#),
            ["k=v"]
        );
        assert_eq!(
            pairs(r#"{"ARN": "a", "Name": "/p/n", "SecretString": "text"}"#),
            ["p/n=text"]
        );
        assert_eq!(
            pairs(r#"{"ARN": "a", "Name": "n", "SecretString": "{SSHA}c2Fs"}"#),
            ["n={SSHA}c2Fs"]
        );
        assert_eq!(
            pairs(r#"{"sops": "x", "name": "n", "payload": "p"}"#).len(),
            3
        );
    }

    #[test]
    fn other_wrappers_are_refused_by_name() {
        for (text, name) in [
            (
                r#"{"apiVersion": "v1", "kind": "Secret", "sops": {}}"#,
                "sops",
            ),
            (
                r#"{"apiVersion": "v1", "kind": "List", "items": []}"#,
                "Kubernetes",
            ),
            (
                r#"{"apiVersion": "v1", "kind": "Secret", "data": {"a": "!"}}"#,
                "base64",
            ),
            (
                r#"{"ARN": "a", "Name": "n", "SecretBinary": "AA=="}"#,
                "AWS",
            ),
            (
                r#"{"request_id": "", "lease_id": "", "data": {}, "warnings": null}"#,
                "Vault",
            ),
            (r#"{"header": {}, "kvs": [{"key": "YQ=="}]}"#, "etcd"),
            (r#"{"header": {"cluster_id": 1}, "count": 4}"#, "etcd"),
            (r#"{"data": {"a": "b"}, "metadata": {}}"#, "Vault"),
            (r#"{"secrets": [], "version": 9}"#, "kedge read"),
            (r#"{"terraform_version": "1.9.0"}"#, "Terraform"),
            (
                r#"{"a": {"sensitive": true, "type": "string", "value": "v"}}"#,
                "Terraform",
            ),
        ] {
            assert!(parse(text).err().unwrap().contains(name), "{text}");
        }
    }
}
