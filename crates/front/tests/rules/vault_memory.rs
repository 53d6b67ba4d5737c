//! What a request on Vault's port may take of its thread's memory.

use super::{
    vault::{OK, answer, bearer, connected, opened, signed},
    *,
};

fn head(request: &str, token: &str, framing: &str) -> String {
    format!("{request} HTTP/1.1\r\nHost: kedge\r\nX-Vault-Token: {token}\r\n{framing}\r\n\r\n")
}

fn post(port: &mut Port, path: &str, body: &str) -> String {
    let token = signed(&bearer(port), 2);
    let mut stream = connected(port, &token);
    let length = format!("Content-Length: {}", body.len());
    let request = head(&format!("POST /v1/{path}"), token.expose(), &length) + body;
    port.while_confirming(|| {
        stream.get_mut().write_all(request.as_bytes()).unwrap();
        answer(&mut stream)
    })
}

fn list_of(item: &str, count: usize) -> String {
    format!("[{}]", vec![item; count].join(","))
}

#[test]
fn a_body_of_many_small_elements_is_refused_before_they_are_built() {
    let mut port = opened();
    let nest = format!("{}0{}", r#"{"":"#.repeat(100), "}".repeat(100));
    let fields = Vec::from_iter((0..150_000).map(|it| format!(r#""{it}":0"#)));
    let before = memory::peak_mib();
    for (path, field, value) in [
        ("transit/encrypt/a", "batch_input", list_of("{}", 600_000)),
        ("transit/encrypt/a", "batch_input", list_of("{}", 1001)),
        ("transit/hash", "input", list_of(&nest, 4000)),
        ("transit/hash", "input", format!("0,{}", fields.join(","))),
    ] {
        let answer = post(&mut port, path, &format!(r#"{{"{field}":{value}}}"#));
        assert!(answer.contains("413"), "{answer} for {value:.20}");
    }
    let grown = memory::peak_mib() - before;
    assert!(grown < 64, "{grown} MiB");
}

fn listings(together: usize, names: impl Iterator<Item = String>) -> Vec<String> {
    let mut port = opened();
    port.store_all(names, "v");
    let token = signed(&bearer(&port), 2);
    let mut streams = Vec::from_iter((0..together).map(|_| connected(&mut port, &token)));
    let request = head("LIST /v1/secret/", token.expose(), "Content-Length: 0");
    port.while_confirming(|| {
        for stream in &mut streams {
            stream.get_mut().write_all(request.as_bytes()).unwrap();
        }
        Vec::from_iter(streams.iter_mut().map(answer))
    })
}

#[test]
fn a_listing_keeps_only_the_names_that_it_will_give() {
    let names = (0..60_000).map(|it| format!("{:03}/{it:0500}", it / 500));
    assert_eq!(listings(2, names), [OK; 2]);
}

#[test]
fn a_listing_that_could_never_fit_is_not_told_to_try_again() {
    let answers = listings(1, (0..60_000).map(|it| format!("{it:0510}")));
    assert!(answers[0].contains("413"), "{answers:?}");
}

#[test]
fn a_body_without_a_length_pays_for_what_has_come() {
    let mut port = opened();
    let token = signed(&bearer(&port), 2);
    let framing = "Transfer-Encoding: chunked\r\nExpect: 100-continue";
    let mut begin = |_| {
        let mut stream = connected(&mut port, &token);
        let head = head("POST /v1/transit/random", token.expose(), framing);
        stream.get_mut().write_all(head.as_bytes()).unwrap();
        assert!(
            port.while_confirming(|| answer(&mut stream))
                .contains("100")
        );
        stream
    };
    let _waiting = Vec::from_iter((0..16).map(&mut begin));
    let mut last = begin(0);
    (last.get_mut().write_all(b"2\r\n{}\r\n0\r\n\r\n")).unwrap();
    assert_eq!(port.while_confirming(|| answer(&mut last)), OK);
}
