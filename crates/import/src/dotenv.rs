//! `.env` files. The usual parsers expand `$`, which silently changes passwords, and quote the line
//! in their errors, which prints them. Where the format's dialects disagree, a line is refused.

use base64::{
    Engine,
    prelude::{BASE64_STANDARD, BASE64_URL_SAFE},
};

use super::Entry;

pub fn parse(text: &str) -> Result<Vec<Entry>, String> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let (mut rest, mut entries) = (text.as_str(), Vec::new());
    loop {
        // A byte order mark survives in the middle of files that were joined.
        rest =
            rest.trim_start_matches(|letter: char| letter.is_whitespace() || letter == '\u{feff}');
        if rest.is_empty() {
            return Ok(entries);
        } else if rest.starts_with('#') {
            take_line(&mut rest);
        } else {
            let before = &text[..text.len() - rest.len()];
            let on_line = |why| format!("line {}: {why}", before.matches('\n').count() + 1);
            let above = before.trim_end_matches(is_blank).strip_suffix('\n');
            let above = above.and_then(|text| text.rsplit('\n').next());
            if is_wrapped(above.unwrap_or_default(), take_line(&mut { rest })) {
                return Err(on_line(WRAPPED));
            }
            entries.push(take_entry(&mut rest).map_err(on_line)?);
        }
    }
}

const WRAPPED: &str = "this looks like the end of a base64 value that wrapped; join the two lines, or put this line's value in quotes";

/// The padded end of base64 reads as a name with an empty value.
fn is_wrapped(above: &str, line: &str) -> bool {
    const SHORTEST_HEAD: usize = 16;
    let Some((name, rest)) = line.trim_end().split_once('=') else {
        return false;
    };
    if !rest.is_empty() {
        return rest.bytes().all(|byte| byte == b'=');
    }
    let is_usual_name = name.len() > 4 && name.contains('_') && !name.contains(char::is_lowercase);
    let head = above.split_once('=').map_or("", |(_, value)| value.trim());
    // The value may start with a label, such as `base64:`.
    let head = head.rsplit([':', ' ']).next().unwrap_or_default();
    let joined = || format!("{head}{name}=");
    let is_base64 = || {
        [BASE64_STANDARD, BASE64_URL_SAFE]
            .iter()
            .any(|it| it.decode(joined()).is_ok())
    };
    head.len() >= SHORTEST_HEAD
        && !is_usual_name
        && !above.trim_start().starts_with('#')
        && is_base64()
}

fn take_entry(rest: &mut &str) -> Result<Entry, &'static str> {
    const EXPECTED: &str = "expected NAME=VALUE; put a value of several lines in quotes";
    let (name, after) = rest.split_once('=').ok_or(EXPECTED)?;
    let exported = name
        .strip_prefix("export")
        .filter(|name| name.starts_with([' ', '\t']));
    let plain = |letter: char| letter.is_alphanumeric() || "_.-/".contains(letter);
    let name = exported.unwrap_or(name).trim_matches(is_blank);
    if name.is_empty() || !name.chars().all(plain) {
        return Err(EXPECTED);
    }
    *rest = after.trim_start_matches(is_blank);
    let value = match rest.chars().next() {
        Some(quote @ ('"' | '\'')) => take_quoted(rest, quote)?,
        Some('“' | '‘' | '„' | '`') => {
            return Err("use straight quotes, ' or \", around the value");
        }
        _ => {
            *rest = after;
            unquoted(take_line(rest))?.into()
        }
    };
    Ok(Entry {
        name: name.into(),
        value: value.into(),
    })
}

const VARIABLE: &str = "${...} and $(...) are not expanded; write the value out, or put it in single quotes to keep it as it is";
const ESCAPE: &str = r#"programs disagree on whether this backslash is an escape; put the value in double quotes, with \\ for a backslash, \n for a line end and other characters as themselves, or import JSON"#;

/// Whether some common reader or writer of these files gives `\` and this letter a meaning.
fn is_escape(letter: Option<char>) -> bool {
    letter.is_none_or(|letter| {
        letter.is_whitespace() || r#"abfnrtuUvx01234567\'"`$#!/"#.contains(letter)
    })
}

/// A `#` starts a comment only after a space.
fn unquoted(line: &str) -> Result<&str, &'static str> {
    let comment = line
        .match_indices('#')
        .find(|&(at, _)| line[..at].ends_with(is_blank));
    let value = comment.map_or(line, |(at, _)| &line[..at]);
    let value = value.trim_matches(is_blank);
    if value.contains("${") || value.contains("$(") {
        Err(VARIABLE)
    } else if value.starts_with("$'") {
        Err("a shell's $'...' is not read; put the value in double quotes")
    } else if value
        .match_indices('\\')
        .any(|(at, _)| is_escape(value[at + 1..].chars().next()))
    {
        Err(ESCAPE)
    } else {
        Ok(value)
    }
}

fn take_quoted(rest: &mut &str, quote: char) -> Result<String, &'static str> {
    const UNCLOSED: &str = "a quote is never closed";
    let (mut letters, mut value) = (rest[1..].chars(), String::new());
    loop {
        match letters.next().ok_or(UNCLOSED)? {
            letter if letter == quote => break,
            '\\' if quote == '"' => match letters.next().ok_or(UNCLOSED)? {
                'n' => value.push('\n'),
                'r' => value.push('\r'),
                't' => value.push('\t'),
                letter @ ('"' | '\\' | '$') => value.push(letter),
                letter if is_escape(Some(letter)) => return Err(ESCAPE),
                letter => value.extend(['\\', letter]),
            },
            '\\' if letters.as_str().starts_with(['\\', '\'']) => return Err(ESCAPE),
            '$' if quote == '"' && letters.as_str().starts_with(['{', '(']) => {
                return Err(VARIABLE);
            }
            letter => value.push(letter),
        }
    }
    *rest = letters.as_str();
    match take_line(rest).trim_start().chars().next() {
        None | Some('#') => Ok(value),
        Some(_) => Err("text follows the closing quote; quote the whole value with the other kind"),
    }
}

fn take_line<'a>(rest: &mut &'a str) -> &'a str {
    let line;
    (line, *rest) = rest.split_once('\n').unwrap_or((rest, ""));
    line
}

fn is_blank(letter: char) -> bool {
    letter.is_whitespace() && letter != '\n'
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_arrive_as_their_authors_meant() {
        let lines = [
            ("export A = pa$$word # old", "A", "pa$$word"),
            ("  B=#1#2\t", "B", "#1#2"),
            ("C=", "C", ""),
            ("D= # unset", "D", ""),
            (r#"E="a\n\"b\" \d \${c}" # note"#, "E", "a\n\"b\" \\d ${c}"),
            ("F='${a}\\n\r\n b'", "F", "${a}\\n\n b"),
            ("\u{feff}export=k==", "export", "k=="),
        ];
        let text = lines.map(|(line, ..)| line).join("\r\n\r\n# a=comment\r\n");
        let entries = parse(&text).unwrap();
        let found = entries
            .iter()
            .map(|entry| (&entry.name[..], &entry.value[..]));
        assert!(found.eq(lines.map(|(_, name, value)| (name, value.as_bytes()))));
    }

    #[test]
    fn the_end_of_wrapped_base64_is_no_name() {
        for length in (49..96).filter(|length| length % 3 != 0) {
            let whole = BASE64_STANDARD.encode(vec![0x9b; length]);
            let (head, tail) = whole.split_at(61);
            let error = parse(&format!("KEY={head}\r\n  {tail} \nB=1"))
                .err()
                .unwrap();
            assert!(error.starts_with("line 2: this looks like"), "{error}");
            assert_eq!(
                parse(&format!("KEY={}\nAPI_KEY=\nB=", &whole[..64]))
                    .unwrap()
                    .len(),
                3
            );
        }
    }

    #[test]
    fn an_unclear_line_is_named_but_not_quoted() {
        for line in [
            "hunter2",
            "hunter2\nB=1",
            "A='hunter2",
            "A=\"a\"hunter2",
            "A=${hunter2}",
            "A=“hunter2”",
            "=hunter2",
            r"A='hunter2\\'",
            r"A='hunter2\''",
            r#"A="hunter2\u00fc""#,
            r#"A="hunter2\x41""#,
            r"A=hunter2\n",
            "A=hunter2\\\nB=1",
            "A=$'hunter2'",
            "A=$(cat hunter2)",
            "hunter2==",
        ] {
            let error = parse(&format!("OK=1\n{line}")).err().unwrap();
            assert!(
                error.starts_with("line 2: ") && !error.contains("hunter2"),
                "{error}"
            );
        }
    }
}
