//! Requests that share a connection, and answers that come early or are never read.

use std::{convert::Infallible, num::NonZeroUsize, process::Command};

use bytes::Bytes;
use http_body_util::{BodyExt as _, Full};
use hyper::{
    Request,
    body::{Body, Frame},
    client::conn::http2::{self, SendRequest},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt as _, AsyncWriteExt as _},
    net::TcpStream,
    task::JoinSet,
};
use tokio_rustls::client::TlsStream;

use crate::{
    common::{Cluster, Run as _, settings::reconfigure, wait_until},
    http::plain::{self, HTTP_1, HTTP_2, Plain, block_on, metric},
};

/// A body that never ends.
struct Endless;

impl Body for Endless {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        self: std::pin::Pin<&mut Self>,
        _: &mut std::task::Context<'_>,
    ) -> std::task::Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        Some(Ok(Frame::data(Bytes::from_static(&[0; 4096])))).into()
    }
}

pub fn over_http_2<B>(stream: TlsStream<TcpStream>) -> SendRequest<B>
where
    B: Body<Data = Bytes, Error = Infallible> + Send + Unpin + 'static,
{
    let stream = TokioIo::new(stream);
    block_on(async {
        let (sender, connection) = http2::handshake(TokioExecutor::new(), stream)
            .await
            .unwrap();
        tokio::spawn(connection);
        sender
    })
}

#[test]
fn an_endless_body_over_http_2_gets_its_error() {
    let cluster = Cluster::start();
    let request = Request::put("https://kedge/v1/secrets/a").body(Endless);
    let mut sender = over_http_2(plain::raw(&cluster, HTTP_2));
    let (status, body) = block_on(async {
        let response = sender.send_request(request.unwrap()).await.unwrap();
        (
            response.status(),
            response.collect().await.unwrap().to_bytes(),
        )
    });
    let error: Value = serde_json::from_slice(&body).unwrap();
    assert_eq!(
        (status.as_u16(), &error["code"]),
        (413, &json!("too_large"))
    );
}

#[test]
fn derives_that_arrive_together_over_http_2_each_get_their_own_answer() {
    let cluster = Cluster::start();
    let (sender, mut alone) = (
        over_http_2(plain::raw(&cluster, HTTP_2)),
        Plain::new(&cluster, "demo", 0),
    );
    let ask = |number: usize| {
        let body = match number % 4 {
            0 => json!({"path": ""}),
            1 => json!({"path": "a", "generation": 9}),
            _ => json!({"path": number.to_string()}),
        };
        let request =
            Request::post("https://kedge/v1/derive").body(Full::new(Bytes::from(body.to_string())));
        let response = sender.clone().send_request(request.unwrap());
        async move {
            (
                number,
                response.await.unwrap().collect().await.unwrap().to_bytes(),
            )
        }
    };
    for (number, body) in block_on(async { JoinSet::from_iter((0..100).map(ask)).join_all().await })
    {
        let answer: Value = serde_json::from_slice(&body).unwrap();
        match number % 4 {
            0 | 1 => assert_eq!(answer["code"], "invalid"),
            _ => assert_eq!(answer, alone.derive(&number.to_string()).json()),
        }
    }
}

#[test]
fn pipelined_requests_are_answered_in_order_and_a_refused_body_is_no_request() {
    let cluster = Cluster::start();
    let mut stream = plain::raw(&cluster, HTTP_1);
    let smuggled = "DELETE /v1/secrets/a HTTP/1.1\r\nHost: k\r\n\r\n";
    let rest = format!(
        "onePUT /v1/secrets/a//b HTTP/1.1\r\nHost: k\r\nContent-Length: {}\r\n\r\n{smuggled}\
         HEAD /v1/secrets/a HTTP/1.1\r\nHost: k\r\n\r\nGET /v1/secrets/a HTTP/1.1\r\nHost: k\r\nConnection: close\r\n\r\n",
        smuggled.len()
    );
    let answers = block_on(async {
        let head = "PUT /v1/secrets/a HTTP/1.1\r\nHost: k\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\n";
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut answers = String::from(char::from(stream.read_u8().await.unwrap()));
        stream.write_all(rest.as_bytes()).await.unwrap();
        stream.read_to_string(&mut answers).await.unwrap();
        answers
    });
    let statuses: Vec<_> = answers
        .split("HTTP/1.1 ")
        .skip(1)
        .map(|it| &it[..3])
        .collect();
    assert_eq!(statuses, ["100", "200", "400", "200", "200"]);
    assert_eq!(answers.matches("\r\n\r\none").count(), 1);
}

#[test]
fn answers_that_are_never_read_count_in_their_apps_memory_until_it_is_cut_off() {
    let mut cluster = Cluster::start();
    // Memory grows with the threads, and must fill before the first reader is cut off, also on a busy machine.
    reconfigure(&mut cluster, 0, |it| it.threads = NonZeroUsize::new(2));
    let requests = vec![json!({"path": "a", "length": 1024}); 1000];
    let body = json!({"requests": requests}).to_string();
    let request = format!(
        "POST /v1/derive/batch HTTP/1.1\r\nHost: k\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    let mut unread = Vec::new();
    let refused = r#"kedge_requests_total{op="batch",result="overloaded"}"#;
    wait_until("the slow readers to be refused", || {
        for _ in 0..16 {
            let mut stream = plain::raw(&cluster, HTTP_1);
            block_on(stream.write_all(request.as_bytes())).unwrap();
            unread.push(stream);
        }
        metric(&cluster, 0, refused) > 0.0
    });
    let mut modest = Plain::new(&cluster, "other", 0);
    modest.put("a", vec![1; 65_536]).ok();
    assert_eq!(modest.get("a").ok().len(), 65_536);
    wait_until("their memory to come back", || {
        metric(&cluster, 0, "kedge_request_memory_bytes") == 0.0
    });
}

#[test]
fn a_client_that_waits_for_leave_to_send_its_body_gets_it_in_both_versions() {
    let cluster = Cluster::start();
    let (ca, pem) = (&cluster.manifest.ca, &cluster.manifest.apps["demo"].pem);
    for version in ["--http1.1", "--http2"] {
        for (method, path) in [("PUT", "secrets/a"), ("POST", "derive")] {
            let mut curl = Command::new("curl");
            curl.args(["-si", "--noproxy", "*", version, "-X", method]);
            curl.args(["-H", "Expect: 100-continue", "--expect100-timeout", "60"]);
            curl.arg("--cacert").arg(ca).arg("--cert").arg(pem);
            curl.arg(format!("{}/v1/{path}", cluster.manifest.nodes[0].url));
            let answer = curl.args(["-d", r#"{"path": "a"}"#]).run().ok();
            let heads = answer.lines().filter(|it| it.starts_with("HTTP/"));
            let statuses: Vec<_> = heads.flat_map(|it| it.split(' ').nth(1)).collect();
            assert_eq!(statuses, ["100", "200"], "{version} {path}");
        }
    }
}

#[test]
fn a_handshake_takes_one_hello_whichever_group_the_client_starts_with() {
    let cluster = Cluster::start();
    let node = cluster.manifest.nodes[0].url.trim_start_matches("https://");
    for groups in ["X25519:P-384", "P-256:X25519", "P-384:P-256:X25519"] {
        let mut openssl = Command::new("openssl");
        openssl.args([
            "s_client", "-msg", "-groups", groups, "-connect", node, "-cert",
        ]);
        let said = openssl.arg(&cluster.manifest.apps["demo"].pem).run().text();
        assert!(said.contains("Finished"), "{groups}: {said}");
        assert_eq!(said.matches("ClientHello").count(), 1, "{groups}");
    }
}
