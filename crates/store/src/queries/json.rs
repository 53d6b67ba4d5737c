//! Whether a value is one JSON object, by RFC 8259. Nothing is built, and a key node's store needs no JSON library.

/// Each step gives what follows the part that it names, or `None` if that part is not there.
type Rest<'a> = Option<&'a str>;

const MAX_DEPTH: usize = 128;

pub fn is_object(bytes: &[u8]) -> bool {
    let text = str::from_utf8(bytes).ok().map(spaces);
    let rest = (text.filter(|it| it.starts_with('{'))).and_then(|it| value(it, 0));
    rest.is_some_and(str::is_empty)
}

fn value(text: &str, depth: usize) -> Rest<'_> {
    let (text, depth) = (spaces(text), Some(depth + 1).filter(|it| *it <= MAX_DEPTH)?);
    let field = |text| value(spaces(string(spaces(text))?).strip_prefix(':')?, depth);
    let mut words = ["true", "false", "null"].into_iter();
    let rest = match text.bytes().next()? {
        b'{' => items(&text[1..], '}', field),
        b'[' => items(&text[1..], ']', |text| value(text, depth)),
        b'"' => string(text),
        b'-' | b'0'..=b'9' => number(text),
        _ => words.find_map(|it| text.strip_prefix(it)),
    };
    rest.map(spaces)
}

fn items<'a>(text: &'a str, end: char, item: impl Fn(&'a str) -> Rest<'a>) -> Rest<'a> {
    spaces(text).strip_prefix(end).or_else(|| {
        let mut rest = item(text)?;
        while let Some(next) = rest.strip_prefix(',') {
            rest = item(next)?;
        }
        rest.strip_prefix(end)
    })
}

fn string(text: &str) -> Rest<'_> {
    let mut letters = text.strip_prefix('"')?.chars();
    loop {
        let is_sound = match letters.next()? {
            '"' => return Some(letters.as_str()),
            '\\' => match letters.next()? {
                'u' => (0..4).all(|_| letters.next().is_some_and(|it| it.is_ascii_hexdigit())),
                escaped => "\"\\/bfnrt".contains(escaped),
            },
            letter => letter >= ' ',
        };
        is_sound.then_some(())?;
    }
}

fn number(text: &str) -> Rest<'_> {
    let text = text.strip_prefix('-').unwrap_or(text);
    let rest = text.strip_prefix('0').or_else(|| digits(text))?;
    let rest = rest.strip_prefix('.').map_or(Some(rest), digits)?;
    let exponent = rest.strip_prefix(['e', 'E']);
    exponent.map_or(Some(rest), |it| {
        digits(it.strip_prefix(['+', '-']).unwrap_or(it))
    })
}

fn digits(text: &str) -> Rest<'_> {
    Some(text.trim_start_matches(|it: char| it.is_ascii_digit())).filter(|it| it.len() < text.len())
}

fn spaces(text: &str) -> &str {
    text.trim_start_matches([' ', '\t', '\n', '\r'])
}

#[test]
fn only_one_whole_object_is_one() {
    for object in [
        "{}",
        " { }\n",
        r#"{"a": [1, -0.5e+3, {"é\u00e9\"": null}], "b": true, "c": []}"#,
    ] {
        assert!(is_object(object.as_bytes()), "{object}");
    }
    for other in [
        "{\"a\": 1}\n{\"a\": 2}\n",
        r#"{"user": {{ name }}}"#,
        r#"{"a": 01}"#,
        r#"{"a": 1,}"#,
        r#"{"a": "\x"}"#,
        r#"{"a"}"#,
        "{SSHA}c2Fs",
        "[]",
        "",
        &r#"{"a":"#.repeat(10_000),
    ] {
        assert!(!is_object(other.as_bytes()), "{other:.40}");
    }
}
