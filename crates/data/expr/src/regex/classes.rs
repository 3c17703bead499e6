//! The parts of a regular expression that match one character: literals, escapes and classes.

use std::ops::RangeInclusive;

use super::syntax::{MAX_DEPTH, Parse};
use crate::Engine;
use crate::cursor::Cursor;

/// Unicode's general categories, but for `C` and `Cn`, on which the engines differ, and `Cs`, which no text has.
#[rustfmt::skip]
const CATEGORIES: [&str; 34] = [
    "L", "Lu", "Ll", "Lt", "Lm", "Lo", "M", "Mn", "Mc", "Me", "N", "Nd", "Nl", "No", "P", "Pc", "Pd", "Ps", "Pe", "Pi", "Pf",
    "Po", "S", "Sm", "Sc", "Sk", "So", "Z", "Zs", "Zl", "Zp", "Cc", "Cf", "Co",
];
/// As Java spells them. RE2 and the `regex` crate spell them in lower case.
#[rustfmt::skip]
const POSIX_CLASSES: [&str; 13] =
    ["Alnum", "Alpha", "ASCII", "Blank", "Cntrl", "Digit", "Graph", "Lower", "Print", "Punct", "Space", "Upper", "XDigit"];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum CaseFolding {
    None,
    Ascii,
    Unicode,
}

enum Member {
    Character(char),
    /// A class, in the syntax of the `regex` crate.
    Class(String),
}

pub(super) fn unsupported(what: &str) -> String {
    format!("has {what}, which is not supported")
}

pub(super) struct Characters<'p, 'a> {
    pub engine: Engine,
    pub folding: CaseFolding,
    pub rest: &'p mut Cursor<'a>,
    pub out: &'p mut String,
}

impl Characters<'_, '_> {
    pub fn literal(&mut self, character: char) -> Parse<()> {
        if self.folding == CaseFolding::None || character.is_ascii() && !character.is_alphabetic() {
            self.push(character);
            return Ok(());
        }
        self.bracketed(|this| this.range(character..=character))
    }

    /// Reads what follows a backslash.
    pub fn escape(&mut self) -> Parse<()> {
        match self.escaped_member()? {
            Member::Character(character) => return self.literal(character),
            Member::Class(class) if self.engine == Engine::DuckDb && self.folding == CaseFolding::Unicode => {
                self.out.extend(["(?i:", &class, ")"])
            }
            Member::Class(class) => self.out.push_str(&class),
        }
        Ok(())
    }

    /// Reads what follows a `[`. Only Java has classes within classes, and `&&`.
    pub fn class(&mut self, depth: usize) -> Parse<()> {
        if depth > MAX_DEPTH {
            return Err("is nested too deeply".into());
        }
        if depth == 0 {
            return self.bracketed(|this| this.members(depth));
        }
        self.out.push('[');
        self.members(depth).map(|()| self.out.push(']'))
    }

    fn bracketed(&mut self, members: impl FnOnce(&mut Self) -> Parse<()>) -> Parse<()> {
        let (open, close) = if self.folding == CaseFolding::Unicode { ("(?i:[", "])") } else { ("[", "]") };
        self.out.push_str(open);
        members(self).map(|()| self.out.push_str(close))
    }

    fn members(&mut self, depth: usize) -> Parse<()> {
        let is_java = self.engine == Engine::Spark;
        self.out.extend(self.rest.skip(&['^']).then_some('^'));
        let mut is_first = true;
        while is_first || !self.rest.skip(&[']']) {
            if self.rest.0.strip_prefix("[:").is_some_and(|rest| rest.contains(":]")) {
                self.posix_class()?;
            } else if is_java && self.rest.skip(&['[']) {
                self.class(depth + 1)?;
            } else if is_java && self.rest.skip_text("&&") {
                // Java's releases differ on the other forms.
                if is_first || !self.rest.skip(&['[']) {
                    return Err(unsupported("&& other than as in [a-z&&[^x]]"));
                }
                self.out.push_str("&&");
                self.class(depth + 1)?;
                if !self.rest.0.starts_with(']') {
                    return Err(unsupported("&& other than as in [a-z&&[^x]]"));
                }
            } else {
                self.member_or_range()?;
            }
            is_first = false;
        }
        Ok(())
    }

    fn posix_class(&mut self) -> Parse<()> {
        if self.engine == Engine::Spark {
            return Err(
                "has a class such as [:alpha:], which is a list of characters in Spark: write \\p{Alpha}"
                    .into(),
            );
        }
        self.rest.skip_text("[:");
        let written = self.rest.take_until(":]").unwrap_or_default();
        let name = written.strip_prefix('^').unwrap_or(written);
        if name != "word" && !POSIX_CLASSES.iter().any(|known| known.to_lowercase() == name) {
            return Err("has an unknown class between [: and :]".into());
        }
        self.out.extend(["[:", written, ":]"]);
        Ok(())
    }

    fn member_or_range(&mut self) -> Parse<()> {
        let first = match self.member()? {
            Member::Character(first) => first,
            // Java folds the characters of a class, but not the classes in it.
            Member::Class(_) if self.engine == Engine::Spark && self.folding == CaseFolding::Unicode => {
                return Err(unsupported("a class such as \\w between brackets under (?iu)"));
            }
            Member::Class(class) => {
                self.out.push_str(&class);
                return Ok(());
            }
        };
        let ends_here =
            self.rest.0.starts_with("-]") || self.engine == Engine::Spark && self.rest.0.starts_with("-[");
        if ends_here || !self.rest.skip(&['-']) {
            return self.range(first..=first);
        }
        match self.member()? {
            Member::Character(last) if first <= last => self.range(first..=last),
            _ => Err("has a range that ends before it starts: for a hyphen, write \\-".into()),
        }
    }

    fn member(&mut self) -> Parse<Member> {
        match self.rest.next().ok_or("has an unclosed [")? {
            '\\' => self.escaped_member(),
            character => Ok(Member::Character(character)),
        }
    }

    /// Writes members of a class.
    fn range(&mut self, range: RangeInclusive<char>) -> Parse<()> {
        self.push_range(*range.start(), *range.end());
        match self.folding {
            CaseFolding::Ascii => {
                let has_case = |it: &char| !it.is_ascii() && (it.is_lowercase() || it.is_uppercase());
                if has_case(range.start()) || has_case(range.end()) {
                    return Err(
                        "has a letter outside ASCII, whose case (?i) does not ignore in Spark: write (?iu)"
                            .into(),
                    );
                }
                let other_case = |letter: char| char::from(letter as u8 ^ (b'a' - b'A'));
                for (a, z) in [('a', 'z'), ('A', 'Z')] {
                    let letters = a.max(*range.start())..=z.min(*range.end());
                    if !letters.is_empty() {
                        self.push_range(other_case(*letters.start()), other_case(*letters.end()));
                    }
                }
            }
            // Unlike Unicode's case folding, Java takes the Turkish letters for an i.
            CaseFolding::Unicode
                if self.engine == Engine::Spark && "iIİı".contains(|it| range.contains(&it)) =>
            {
                self.out.push_str("iİı")
            }
            _ => {}
        }
        Ok(())
    }

    fn push_range(&mut self, first: char, last: char) {
        self.push(first);
        if first < last {
            self.out.push('-');
            self.push(last);
        }
    }

    fn push(&mut self, character: char) {
        self.out.extend(regex_syntax::is_meta_character(character).then_some('\\'));
        self.out.push(character);
    }

    fn escaped_member(&mut self) -> Parse<Member> {
        let is_java = self.engine == Engine::Spark;
        let letter = self.rest.next().ok_or("ends with a backslash")?;
        let members = match letter {
            'd' | 'D' => "0-9",
            'w' | 'W' => "[:word:]",
            's' | 'S' if is_java => "\t-\r ",
            's' | 'S' => "\t\n\x0c\r ",
            'h' | 'H' if is_java => " \t\u{a0}\u{1680}\u{180e}\u{2000}-\u{200a}\u{202f}\u{205f}\u{3000}",
            'v' | 'V' if is_java => "\n-\r\u{85}\u{2028}\u{2029}",
            'p' | 'P' => return self.property(letter == 'P').map(Member::Class),
            // Spark's string literals take one level of backslashes away, and standard SQL's do not.
            '\\' if self.rest.peek().is_some_and(|next| "dDwWsSb.()[{|+*?^$".contains(next)) => {
                return Err("has a doubled backslash, which is an escape in Spark but matches a backslash in DuckDB. \
                            Write one backslash for the first, or \\x5c for the second"
                    .into());
            }
            _ => {
                let unknown = || unsupported(&format!("this use of \\{letter}"));
                return self.escaped_character(letter).map(Member::Character).ok_or_else(unknown);
            }
        };
        Ok(Member::Class(format!("[{}{members}]", if letter.is_uppercase() { "^" } else { "" })))
    }

    fn escaped_character(&mut self, letter: char) -> Option<char> {
        let is_java = self.engine == Engine::Spark;
        Some(match letter {
            'a' => '\x07',
            't' => '\t',
            'n' => '\n',
            'v' => '\x0b',
            'f' => '\x0c',
            'r' => '\r',
            'e' if is_java => '\x1b',
            'x' if self.rest.skip(&['{']) => self.code(16, 1..=8, 0).filter(|_| self.rest.skip(&['}']))?,
            'x' => self.code(16, 2..=2, 0)?,
            'u' if is_java => self.code(16, 4..=4, 0)?,
            '0' if is_java => self.code(8, 1..=if self.rest.peek()? <= '3' { 3 } else { 2 }, 0)?,
            '0' => self.code(8, 0..=2, 0)?,
            // A single digit would refer back to a group.
            '1'..='7' if !is_java => self.code(8, 1..=2, letter.to_digit(8)?)?,
            _ if letter.is_ascii_alphanumeric() || !(is_java || letter.is_ascii()) => return None,
            _ => letter,
        })
    }

    /// Reads the digits of a code point, of which `code` has been read already.
    fn code(&mut self, radix: u32, digit_count: RangeInclusive<usize>, mut code: u32) -> Option<char> {
        let mut count = 0;
        while count < *digit_count.end()
            && let Some(digit) = self.rest.peek().and_then(|it| it.to_digit(radix))
        {
            self.rest.next();
            code = code * radix + digit;
            count += 1;
        }
        char::from_u32(code).filter(|_| digit_count.contains(&count))
    }

    /// Reads what follows `\p`.
    fn property(&mut self, mut is_negated: bool) -> Parse<String> {
        let is_java = self.engine == Engine::Spark;
        let mut letter = [0; 4];
        let mut name = match self.rest.next().ok_or("ends with \\p")? {
            '{' => self.rest.take_until("}").ok_or("has an unclosed \\p{")?,
            other => other.encode_utf8(&mut letter),
        };
        if let Some(rest) = name.strip_prefix('^').filter(|_| !is_java) {
            name = rest;
            is_negated = !is_negated;
        }
        let has_all_cases = is_java && self.folding != CaseFolding::None;
        let (escape, negation) = if is_negated { ('P', "^") } else { ('p', "") };
        let script = if is_java { name.strip_prefix("Is") } else { Some(name) };
        Ok(match name {
            "Lu" | "Ll" | "Lt" if has_all_cases => format!("\\{escape}{{LC}}"),
            "Lower" | "Upper" if has_all_cases => format!("[{negation}[:alpha:]]"),
            _ if CATEGORIES.contains(&name) && name.len() == 1 => format!("\\{escape}{name}"),
            _ if CATEGORIES.contains(&name) => format!("\\{escape}{{gc={name}}}"),
            _ if is_java && POSIX_CLASSES.contains(&name) => {
                format!("[{negation}[:{}:]]", name.to_lowercase())
            }
            _ if let Some(script) = script.filter(|it| is_script(it)) => format!("\\{escape}{{sc={script}}}"),
            _ => return Err(unsupported(&format!("the class \\p{{{:.40}}}", name.replace('\n', " ")))),
        })
    }
}

/// The `regex` crate also takes a name in any case, and codes of four letters such as `Latn`.
fn is_script(name: &str) -> bool {
    let is_capitalized = |word: &str| {
        word.strip_prefix(|it: char| it.is_ascii_uppercase())
            .is_some_and(|rest| rest.bytes().all(|it| it.is_ascii_lowercase()))
    };
    name.split('_').all(is_capitalized)
        && (name.len() != 4 || name == "Thai")
        && regex_syntax::parse(&format!("\\p{{sc={name}}}")).is_ok()
}
