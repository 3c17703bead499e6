//! Parses a pattern by Java's grammar or by RE2's, and writes it out for the `regex` crate.

use datafusion_common::{Result, exec_datafusion_err, exec_err};

use super::classes::{self, CaseFolding, Characters};
use crate::Engine;
use crate::cursor::Cursor;

pub(super) const MAX_DEPTH: usize = 80;
/// RE2's limit on a count, and on the product of nested counts.
const MAX_DUCKDB_COPIES: usize = 1000;
/// Java's `$` also matches before a last line end. The `regex` crate cannot look ahead, so a group takes that line end, and
/// the matcher gives it back.
const JAVA_END: &str = "(?:((?Rm:$)(?:\r\n?|\n)|[\u{85}\u{2028}\u{2029}])?\\z)";

/// The error says what is wrong, as the end of a sentence about the pattern.
pub(super) type Parse<T> = std::result::Result<T, String>;

pub(super) struct Translation {
    pub pattern: String,
    /// The groups as they were written. The first is the whole match.
    pub groups: Vec<Group>,
    /// The group of each [`JAVA_END`].
    pub line_end_groups: Vec<usize>,
    /// Whether anything may have to match after a [`JAVA_END`], and so could miss the line end that it took.
    pub has_inner_end: bool,
    /// Whether Java's `^` or `$` occurs under `(?m)`.
    pub has_line_anchor: bool,
    pub line_start: LineStart,
    /// Whether every match starts with a `^` that means the start of the text.
    pub is_anchored: bool,
    /// Whether a match is as long as in the engine, and whether its groups are the same too. Each library has its own rule
    /// for a round of a repetition that matches nothing. No such rule changes whether there is a match.
    pub has_exact_length: bool,
    pub has_exact_groups: bool,
}

pub(super) struct Group {
    /// Its number in the translated pattern.
    pub index: usize,
    pub name: Option<String>,
}

/// Where Java's `^` occurs under `(?m)`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LineStart {
    Absent,
    /// Every match starts with it.
    Leading,
    Elsewhere,
}

#[derive(Clone, Copy, Default)]
struct Flags {
    ignores_case: bool,
    folds_unicode: bool,
    is_multi_line: bool,
    dot_matches_all: bool,
    is_lazy: bool,
}

/// What the rest of the pattern needs to know of a part.
#[derive(Clone, Copy)]
struct Part {
    has_java_end: bool,
    may_be_empty: bool,
    /// Whether it may match nothing where it could also match something, and tries that first.
    prefers_empty: bool,
    /// The product of its nested counts.
    copies: usize,
}

impl Part {
    const CHARACTER: Self =
        Self { has_java_end: false, may_be_empty: false, prefers_empty: false, copies: 1 };
    const EMPTY: Self = Self { may_be_empty: true, ..Self::CHARACTER };
}

/// `options` are those of DuckDB's functions, such as `i`.
pub(super) fn translate(pattern: &str, engine: Engine, options: &str) -> Result<Translation> {
    let mut flags = Flags { folds_unicode: engine == Engine::DuckDb, ..Flags::default() };
    let mut quoted = "";
    for option in options.chars() {
        match option {
            'c' | 'i' => flags.ignores_case = option == 'i',
            's' | 'n' | 'p' => flags.dot_matches_all = option == 's',
            'l' => quoted = pattern,
            'g' | ' ' | '\t' | '\n' => {}
            'm' => {
                return exec_err!(
                    "the option 'm' does not make ^ and $ match at lines in DuckDB: write (?m)"
                );
            }
            _ => {
                return exec_err!(
                    "'{option}' is not an option of a regular expression: write c, g, i, l or s"
                );
            }
        }
    }
    let out = Translation {
        pattern: String::new(),
        groups: vec![Group { index: 0, name: None }],
        line_end_groups: Vec::new(),
        has_inner_end: false,
        has_line_anchor: false,
        line_start: LineStart::Absent,
        is_anchored: false,
        has_exact_length: true,
        has_exact_groups: true,
    };
    let rest = Cursor(&pattern[quoted.len()..]);
    let mut parser = Parser { engine, rest, quoted: Cursor(quoted), flags, depth: 0, out };
    let outcome = parser.alternatives().and_then(|_| match parser.rest.0 {
        "" => Ok(parser.out),
        _ => Err("has an unmatched )".into()),
    });
    outcome.map_err(|why| {
        exec_datafusion_err!("the regular expression '{:.100}' {why}", pattern.replace('\n', " "))
    })
}

struct Parser<'a> {
    engine: Engine,
    rest: Cursor<'a>,
    /// Literal characters that come before `rest`, as between `\Q` and `\E`.
    quoted: Cursor<'a>,
    flags: Flags,
    depth: usize,
    out: Translation,
}

impl<'a> Parser<'a> {
    fn alternatives(&mut self) -> Parse<Part> {
        let mut all = self.sequence()?;
        while self.rest.skip(&['|']) {
            self.out.pattern.push('|');
            if self.depth == 0 {
                self.first_atom_is_optional();
            }
            let next = self.sequence()?;
            all = Part {
                has_java_end: all.has_java_end || next.has_java_end,
                may_be_empty: all.may_be_empty || next.may_be_empty,
                prefers_empty: all.may_be_empty || next.prefers_empty,
                copies: all.copies.max(next.copies),
            };
        }
        Ok(all)
    }

    fn sequence(&mut self) -> Parse<Part> {
        let mut all = Part::EMPTY;
        while !self.quoted.0.is_empty() || self.rest.peek().is_some_and(|next| !matches!(next, '|' | ')')) {
            let earlier_groups = self.out.groups.len();
            let is_first = self.out.pattern.is_empty();
            let Some(mut next) = self.atom()? else { continue };
            if self.quoted.0.is_empty()
                && let Some(counts) = self.quantifier()?
            {
                next = self.repetition(next, counts, self.out.groups.len() > earlier_groups)?;
                if is_first {
                    self.first_atom_is_optional();
                }
            }
            self.out.has_inner_end |= all.has_java_end;
            let may_be_empty = all.may_be_empty && next.may_be_empty;
            all = Part {
                has_java_end: all.has_java_end || next.has_java_end,
                may_be_empty,
                prefers_empty: may_be_empty && (all.prefers_empty || next.prefers_empty),
                copies: all.copies.max(next.copies),
            };
        }
        Ok(all)
    }

    fn first_atom_is_optional(&mut self) {
        self.out.is_anchored = false;
        if self.out.line_start == LineStart::Leading {
            self.out.line_start = LineStart::Elsewhere;
        }
    }

    /// Writes something that a quantifier may follow. Returns `None` if it has only read flags or the start of a quotation.
    fn atom(&mut self) -> Parse<Option<Part>> {
        let is_java = self.engine == Engine::Spark;
        if let Some(literal) = self.quoted.next() {
            return self.characters().literal(literal).map(|()| Some(Part::CHARACTER));
        }
        if self.quantifier()?.is_some() {
            return Err("has a quantifier with nothing to repeat".into());
        }
        match self.rest.next().expect("the caller has seen it") {
            '(' => return self.group(),
            anchor @ ('^' | '$') => return Ok(Some(self.anchor(anchor))),
            '\\' if self.rest.0.starts_with(['A', 'z', 'b', 'B'])
                || is_java && self.rest.0.starts_with('Z') =>
            {
                return Ok(self.rest.next().map(|anchor| self.anchor(anchor)));
            }
            '\\' if self.rest.skip(&['Q']) => {
                self.quoted.0 = self.rest.take_until("\\E").unwrap_or_else(|| self.rest.take_while(|_| true));
                return Ok(None);
            }
            '\\' => self.characters().escape()?,
            '[' => self.characters().class(0)?,
            '.' => self.out.pattern.push_str(match (self.flags.dot_matches_all, is_java) {
                (true, _) => "(?s:.)",
                (false, true) => "[^\n\r\u{85}\u{2028}\u{2029}]",
                (false, false) => ".",
            }),
            '{' if is_java => return Err("has a { that starts no count: write \\{".into()),
            literal => self.characters().literal(literal)?,
        }
        Ok(Some(Part::CHARACTER))
    }

    fn characters(&mut self) -> Characters<'_, 'a> {
        let folding = match self.flags {
            Flags { ignores_case: false, .. } => CaseFolding::None,
            Flags { folds_unicode: false, .. } => CaseFolding::Ascii,
            _ => CaseFolding::Unicode,
        };
        Characters { engine: self.engine, folding, rest: &mut self.rest, out: &mut self.out.pattern }
    }

    /// Takes `^`, `$`, or the letter after a backslash.
    fn anchor(&mut self, anchor: char) -> Part {
        let next_group = self.next_group();
        let out = &mut self.out;
        let written = match (anchor, self.engine, self.flags.is_multi_line) {
            ('b', ..) => r"(?-u:\b)",
            ('B', ..) => r"(?-u:\B)",
            ('^', Engine::DuckDb, true) => "(?m:^)",
            ('$', Engine::DuckDb, true) => "(?m:$)",
            ('^', Engine::Spark, true) => {
                out.has_line_anchor = true;
                out.line_start =
                    if out.pattern.is_empty() { LineStart::Leading } else { LineStart::Elsewhere };
                "(?Rm:^)"
            }
            ('$', Engine::Spark, true) => {
                out.has_line_anchor = true;
                "(?Rm:$)"
            }
            ('$' | 'Z', Engine::Spark, _) => {
                out.line_end_groups.push(next_group);
                JAVA_END
            }
            ('^' | 'A', ..) => {
                out.is_anchored |= out.pattern.is_empty();
                "^"
            }
            _ => "$",
        };
        out.pattern.push_str(written);
        Part { has_java_end: written == JAVA_END, ..Part::EMPTY }
    }

    fn next_group(&self) -> usize {
        self.out.groups.len() + self.out.line_end_groups.len()
    }

    fn group(&mut self) -> Parse<Option<Part>> {
        if ["?=", "?!", "?<=", "?<!", "?>"].iter().any(|start| self.rest.0.starts_with(start)) {
            return Err(classes::unsupported("a lookahead, a lookbehind or an atomic group"));
        }
        let outer_flags = self.flags;
        let index = self.next_group();
        if self.rest.skip_text(if self.engine == Engine::Spark { "?<" } else { "?P<" }) {
            let name = Some(self.group_name()?);
            self.out.groups.push(Group { index, name });
        } else if !self.rest.skip(&['?']) {
            self.out.groups.push(Group { index, name: None });
        } else if self.read_flags()? == ')' {
            return Ok(None);
        }
        let is_captured = self.next_group() > index;
        self.out.pattern.push_str(if is_captured { "(" } else { "(?:" });
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err("is nested too deeply".into());
        }
        let part = self.alternatives()?;
        if !self.rest.skip(&[')']) {
            return Err("has an unclosed (".into());
        }
        self.depth -= 1;
        self.flags = outer_flags;
        self.out.pattern.push(')');
        Ok(Some(part))
    }

    fn group_name(&mut self) -> Parse<String> {
        let name = self.rest.take_while(|it| it.is_ascii_alphanumeric() || it == '_');
        let is_new = self.out.groups.iter().all(|group| group.name.as_deref() != Some(name));
        let is_valid = match self.engine {
            Engine::Spark => name.starts_with(char::is_alphabetic) && !name.contains('_') && is_new,
            Engine::DuckDb => !name.is_empty(),
        };
        match is_valid && self.rest.skip(&['>']) {
            true => Ok(name.into()),
            false => Err("has a group whose name is repeated or is not valid".into()),
        }
    }

    /// Reads what follows `(?`, and returns the `:` or the `)` that ends it.
    fn read_flags(&mut self) -> Parse<char> {
        let mut is_on = true;
        loop {
            match (self.rest.next().ok_or("has an unclosed (")?, self.engine) {
                (end @ (':' | ')'), _) => return Ok(end),
                ('-', _) if is_on && !self.rest.0.starts_with([':', ')']) => is_on = false,
                ('i', _) => self.flags.ignores_case = is_on,
                ('m', _) => self.flags.is_multi_line = is_on,
                ('s', _) => self.flags.dot_matches_all = is_on,
                ('u', Engine::Spark) => self.flags.folds_unicode = is_on,
                ('U', Engine::DuckDb) => self.flags.is_lazy = is_on,
                (other, _) => return Err(classes::unsupported(&format!("{other:?} after (?"))),
            }
        }
    }

    /// Reads the least and the greatest count, if a quantifier is next.
    fn quantifier(&mut self) -> Parse<Option<(usize, Option<usize>)>> {
        let mut rest = self.rest;
        let is_java = self.engine == Engine::Spark;
        let number = |rest: &mut Cursor| {
            let is_count = |it: &&str| it.len() <= 9 && (is_java || it.len() == 1 || !it.starts_with('0'));
            Some(rest.digits()).filter(is_count)?.parse::<usize>().ok()
        };
        let mut counts = || match rest.next()? {
            '*' => Some((0, None)),
            '+' => Some((1, None)),
            '?' => Some((0, Some(1))),
            '{' => {
                let least = number(&mut rest)?;
                if rest.skip_text(",}") {
                    return Some((least, None));
                }
                let most = if rest.skip(&[',']) { number(&mut rest)? } else { least };
                rest.skip(&['}']).then_some((least, Some(most)))
            }
            _ => None,
        };
        let Some((least, most)) = counts() else { return Ok(None) };
        if most.is_some_and(|most| most < least) {
            return Err("has a count that ends before it starts".into());
        }
        self.rest = rest;
        Ok(Some((least, most)))
    }

    fn repetition(
        &mut self,
        part: Part,
        (least, most): (usize, Option<usize>),
        has_groups: bool,
    ) -> Parse<Part> {
        if self.rest.skip(&['+']) {
            return Err(classes::unsupported("a possessive quantifier, such as ++ or *+"));
        }
        let is_lazy = self.rest.skip(&['?']) != self.flags.is_lazy;
        let repeats = most.is_none_or(|most| most > 1);
        if repeats {
            self.out.has_exact_length &= !part.prefers_empty;
            self.out.has_exact_groups &= !(part.may_be_empty && has_groups);
        }
        let copies = part.copies.saturating_mul(most.unwrap_or(least).max(1));
        if self.engine == Engine::DuckDb && copies > MAX_DUCKDB_COPIES {
            return Err(format!("repeats something more than {MAX_DUCKDB_COPIES} times"));
        }
        self.out.has_inner_end |= repeats && part.has_java_end;
        self.out.pattern += &match (least, most) {
            (0, None) => "*".into(),
            (1, None) => "+".into(),
            (0, Some(1)) => "?".into(),
            (_, None) => format!("{{{least},}}"),
            (_, Some(most)) => format!("{{{least},{most}}}"),
        };
        self.out.pattern.extend(is_lazy.then_some('?'));
        let prefers_empty = part.prefers_empty || is_lazy && least == 0;
        Ok(Part { may_be_empty: part.may_be_empty || least == 0, prefers_empty, copies, ..part })
    }
}
