//! Holds each exchange of these tests to `docs/reference/openapi.yaml`.

use std::sync::LazyLock;

use serde_json::{Value, json};

use crate::{
    common::Cluster,
    http::plain::{Answer, Plain},
};

static DOCUMENT: LazyLock<Value> = LazyLock::new(|| {
    serde_norway::from_str(include_str!("../../../../docs/reference/openapi.yaml")).unwrap()
});

pub fn check_exchange(method: &str, target: &str, sent: &[u8], answer: &Answer) {
    let path = target.split('?').next().unwrap();
    let folders = ["secrets", "history", "keys", "jwks"].map(|it| format!("/v1/{it}/"));
    let folder = folders.iter().find(|it| path.starts_with(*it));
    let path = &folder.map_or(path.into(), |it| format!("{it}{{name}}"));
    let operation = &DOCUMENT["paths"][path][method.to_lowercase()];
    let what = format!("{method} {path} answered {}", answer.status);
    if operation.is_null() {
        return assert!(
            method == "HEAD" || matches!(answer.status, 404 | 405),
            "{what}, but is not documented"
        );
    }
    let response = resolve(&operation["responses"][answer.status.to_string()]);
    assert!(
        !response.is_null(),
        "{what}, which is not documented: {:?}",
        answer.body
    );
    for (name, header) in response["headers"].as_object().into_iter().flatten() {
        check(
            &resolve(header)["schema"],
            &json!(answer.headers[name].to_str().unwrap()),
        );
    }
    if let Some(kind) = answer.headers.get("content-type") {
        let content = &response["content"][kind.to_str().unwrap()];
        assert!(!content.is_null(), "{what} with {kind:?}");
        if let Some(schema) = content.get("schema") {
            check(schema, &serde_json::from_slice(&answer.body).unwrap());
        }
    }
    if let (200, Some(schema)) = (
        answer.status,
        operation.pointer("/requestBody/content/application~1json/schema"),
    ) {
        check(schema, &serde_json::from_slice(sent).unwrap());
    }
}

pub fn check_event(kind: &str, data: &Value) {
    let schema = match kind {
        "put" | "delete" => "Change",
        "heartbeat" => "Written",
        "error" => "Error",
        _ => panic!("the event {kind} is not documented"),
    };
    check(&DOCUMENT["components"]["schemas"][schema], data);
}

/// Stricter than the document, which leaves room for later fields: each must be documented.
fn check(schema: &Value, value: &Value) {
    let mut schema = schema.clone();
    schema["unevaluatedProperties"] = false.into();
    schema["components"] = json!({"schemas": DOCUMENT["components"]["schemas"]});
    let (mut schemas, mut compiler) = (boon::Schemas::new(), boon::Compiler::new());
    compiler.add_resource("urn:kedge", schema).unwrap();
    let compiled = compiler.compile("urn:kedge", &mut schemas).unwrap();
    schemas
        .validate(value, compiled)
        .unwrap_or_else(|error| panic!("{value}: {error:#}"));
}

fn resolve(value: &Value) -> &Value {
    value["$ref"]
        .as_str()
        .map_or(value, |pointer| DOCUMENT.pointer(&pointer[1..]).unwrap())
}

#[test]
fn each_documented_operation_takes_each_of_its_query_parameters() {
    let cluster = Cluster::start();
    let create = r#"{"action": "create", "kind": "p256"}"#;
    (Plain::new(&cluster, "demo", 0).ask("POST", "/v1/keys/it", &[], create)).ok();
    let mut operations = 0;
    for (path, methods) in DOCUMENT["paths"].as_object().unwrap() {
        for (method, operation) in methods
            .as_object()
            .unwrap()
            .iter()
            .filter(|(key, _)| *key != "parameters")
        {
            let mut client = Plain::new(&cluster, "demo", 0);
            let version = client.put("it", "value").version();
            let parameters = operation["parameters"]
                .as_array()
                .into_iter()
                .flatten()
                .map(resolve);
            let names = parameters
                .filter(|it| it["in"] == "query")
                .map(|it| it["name"].as_str().unwrap());
            let query: Vec<_> = names
                .map(|name| format!("{name}={}", if name == "ttl" { 600 } else { version }))
                .collect();
            let body = match operation["operationId"].as_str().unwrap() {
                "derive" => r#"{"path": "a", "context": "b", "length": 16, "generation": 0}"#,
                "deriveBatch" => r#"{"requests": [{"path": "a"}]}"#,
                "readSecrets" => r#"{"names": ["it", "no"], "prefixes": ["i"], "after": "a"}"#,
                "writeSecrets" => {
                    r#"{"writes": [{"name": "it", "value": "aGk=", "ttl": 600}, {"name": "no", "delete": true}]}"#
                }
                "changeKey" => r#"{"action": "rotate"}"#,
                "useKey" => r#"{"op": "sign", "key": "it", "data": "aGk=", "version": 1}"#,
                "useKeys" => r#"{"requests": [{"op": "data_key", "key": "it"}]}"#,
                _ => "",
            };
            if path == "/v1/watch" {
                assert!(
                    client
                        .watch(&query.join("&"), &[])
                        .unwrap()
                        .next()
                        .is_some()
                );
            } else {
                let target = format!("{}?{}", path.replace("{name}", "it"), query.join("&"));
                client.ask(&method.to_uppercase(), &target, &[], body).ok();
            }
            operations += 1;
        }
    }
    assert_eq!(operations, 17);
}
