//! Signature Version 4. AWS's own crate signs the request again, with the agent's token as the secret key.

use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_sigv4::{
    http_request::{SignableBody, SignableRequest, SigningSettings, sign},
    sign::v4::SigningParams,
};
use hyper::http::request::Parts;

use super::failure::Failure;

/// AWS's limit, which bounds how long a request can be replayed.
const MAX_SKEW: Duration = Duration::from_secs(5 * 60);
/// With these unsigned, a request could be sent again as another operation, or at another time.
const MUST_BE_SIGNED: [&str; 3] = ["host", "x-amz-date", "x-amz-target"];

/// What a request claims. Only [`Self::check`] proves it.
pub struct Signature<'a> {
    pub access_key: &'a str,
    pub region: &'a str,
    service: &'a str,
    signed_headers: &'a str,
    hex: &'a str,
    time: SystemTime,
    head: &'a Parts,
}

impl<'a> Signature<'a> {
    pub fn parse(head: &'a Parts) -> Result<Self, Failure> {
        let name = match head.headers.contains_key("authorization") {
            true => "IncompleteSignatureException",
            false => "MissingAuthenticationTokenException",
        };
        let why = "sign the request with AWS4-HMAC-SHA256, over at least Host, X-Amz-Date and X-Amz-Target";
        Self::read(head).ok_or_else(|| Failure::new(name, why))
    }

    fn read(head: &'a Parts) -> Option<Self> {
        let header = |name| head.headers.get(name)?.to_str().ok();
        let fields = header("authorization")?.strip_prefix("AWS4-HMAC-SHA256 ")?;
        let field = |name| {
            fields
                .split(',')
                .find_map(|it| it.trim().strip_prefix(name))
        };
        let credential = Vec::from_iter(field("Credential=")?.rsplitn(5, '/'));
        let ["aws4_request", service, region, _, access_key] = credential[..] else {
            return None;
        };
        let signed_headers = field("SignedHeaders=")?;
        let names = || signed_headers.split(';');
        // A header that is named many times would be copied as often.
        let is_sound = names().is_sorted_by(|a, b| a < b)
            && !signed_headers.contains(char::is_uppercase)
            && MUST_BE_SIGNED
                .iter()
                .all(|must| names().any(|it| it == *must));
        is_sound.then_some(Self {
            access_key,
            region,
            service,
            signed_headers,
            hex: field("Signature=")?,
            time: time(header("x-amz-date")?)?,
            head,
        })
    }

    pub fn check(&self, body: &[u8], secret: &str, now: SystemTime) -> Result<(), Failure> {
        let refusal = |why| Err(Failure::new("InvalidSignatureException", why));
        // These hashes compare in constant time.
        let hash = |hex: &str| blake3::hash(hex.as_bytes());
        // † Any local user, or a web page, can reach the port.
        if self
            .expected(body, secret)
            .is_none_or(|it| hash(&it) != hash(self.hex))
        {
            return refusal(
                "the signature does not match; set AWS_SECRET_ACCESS_KEY to the token in the agent's --token-file",
            );
        }
        match now
            .duration_since(self.time)
            .unwrap_or_else(|it| it.duration())
            > MAX_SKEW
        {
            true => {
                refusal("Signature expired: X-Amz-Date is over 5 minutes from the agent's clock")
            }
            false => Ok(()),
        }
    }

    fn expected(&self, body: &[u8], secret: &str) -> Option<String> {
        let mut headers = Vec::new();
        for name in self.signed_headers.split(';') {
            for value in self.head.headers.get_all(name) {
                headers.push((name, str::from_utf8(value.as_bytes()).ok()?));
            }
        }
        let (method, path) = (self.head.method.as_str(), self.head.uri.path_and_query()?);
        // The crate panics if neither the headers nor the path name a host.
        self.head.headers.get("host")?;
        let request = SignableRequest::new(
            method,
            path.as_str(),
            headers.into_iter(),
            SignableBody::Bytes(body),
        );
        let mut settings = SigningSettings::default();
        // The client has chosen which to sign.
        settings.excluded_headers = None;
        let identity = Credentials::new(self.access_key, secret, None, None, "token").into();
        let parameters = SigningParams::builder()
            .identity(&identity)
            .region(self.region)
            .name(self.service)
            .time(self.time)
            .settings(settings);
        let signed = sign(request.ok()?, &parameters.build().ok()?.into());
        Some(signed.ok()?.into_parts().1)
    }
}

/// From the form `20300131T140702Z`.
fn time(text: &str) -> Option<SystemTime> {
    let mut text = (text.is_ascii() && text.len() == 16).then(|| text.to_owned())?;
    for (at, mark) in [(13, ':'), (11, ':'), (6, '-'), (4, '-')] {
        text.insert(at, mark);
    }
    kedge_core::clock::parse_time(&text).ok()
}

#[test]
fn what_botocore_signed_passes_only_with_its_secret_and_its_body() {
    let authorization = "AWS4-HMAC-SHA256 Credential=kedge/20300131/eu-west-1/kms/aws4_request, \
        SignedHeaders=host;x-amz-date;x-amz-target, \
        Signature=a05a2cda1421bf82eeead6457fa18a971eb27cce8a8043bbaa6a20cc52ea0816";
    let request = hyper::Request::post("/")
        .header("host", "127.0.0.1:8200")
        .header("x-amz-target", "TrentService.ListKeys")
        .header("x-amz-date", "20300131T140702Z")
        .header("authorization", authorization);
    let head = request.body(()).unwrap().into_parts().0;
    let signature = Signature::parse(&head).unwrap();
    let passes = |body: &str, secret| {
        signature
            .check(body.as_bytes(), secret, signature.time)
            .is_ok()
    };
    assert_eq!(
        [
            passes("{}", "token"),
            passes("{}", "guess"),
            passes("{ }", "token")
        ],
        [true, false, false]
    );
}
