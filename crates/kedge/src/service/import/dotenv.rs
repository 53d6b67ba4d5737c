//! `.env` files. The usual parsers expand `$`, which silently changes passwords, and quote the line
//! in their errors, which prints them.

use super::Entry;

pub(super) fn parse(text: &str) -> Result<Vec<Entry>, String> {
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
            entries.push(take_entry(&mut rest).map_err(on_line)?);
        }
    }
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

const VARIABLE: &str =
    "${...} is not expanded; write the value out, or put it in single quotes to keep it as it is";

/// A `#` starts a comment only after a space.
fn unquoted(line: &str) -> Result<&str, &'static str> {
    let comment = line
        .match_indices('#')
        .find(|&(at, _)| line[..at].ends_with(is_blank));
    let value = comment.map_or(line, |(at, _)| &line[..at]);
    match value.contains("${") {
        true => Err(VARIABLE),
        false => Ok(value.trim_matches(is_blank)),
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
                letter => value.extend(['\\', letter]),
            },
            '$' if quote == '"' && letters.as_str().starts_with('{') => return Err(VARIABLE),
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
    fn an_unclear_line_is_named_but_not_quoted() {
        for line in [
            "hunter2",
            "hunter2\nB=1",
            "A='hunter2",
            "A=\"a\"hunter2",
            "A=${hunter2}",
            "A=“hunter2”",
            "=hunter2",
        ] {
            let error = parse(&format!("OK=1\n{line}")).err().unwrap();
            assert!(
                error.starts_with("line 2: ") && !error.contains("hunter2"),
                "{error}"
            );
        }
    }
}
