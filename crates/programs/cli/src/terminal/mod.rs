//! Output for people. Results go to standard output, and everything else goes to standard error.

pub mod events;
pub mod progress;
pub mod report;
mod row_text;
pub mod rows;
pub mod text_table;

use std::io::{self, Write};

use console::{Term, measure_text_width};
use indicatif::HumanCount;

use self::events::Event;
use self::text_table::TextTable;

/// Prints a message on standard error. Unlike `eprintln!`, it does not panic if the terminal has closed.
pub fn note(text: impl AsRef<str>) {
    if events::is_enabled() {
        return Event::Message { message: text.as_ref() }.emit();
    }
    let _ = writeln!(io::stderr(), "{}", wrap(text.as_ref(), width_of(&Term::stderr()), 0));
}

pub fn print(text: impl std::fmt::Display) -> io::Result<()> {
    ignore_closed_pipe(writeln!(io::stdout(), "{text}"))
}

/// The reader of standard output, such as `head`, may exit early. That ends the printing, but not the command's work.
pub fn ignore_closed_pipe(printed: io::Result<()>) -> io::Result<()> {
    printed.or_else(|error| if error.kind() == io::ErrorKind::BrokenPipe { Ok(()) } else { Err(error) })
}

pub fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    print(serde_json::to_string_pretty(value)?)
}

/// Formats a table for standard output. Headings that start with `>` are aligned to the right.
pub fn table(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    TextTable::new(headings, rows).draw(screen_width())
}

/// Returns the width of standard output. A pipe has no limit, so that each row stays on one line.
pub fn screen_width() -> usize {
    width_of(&Term::stdout())
}

fn width_of(output: &Term) -> usize {
    output.size_checked().map_or(usize::MAX, |(_, columns)| columns.into())
}

/// Wraps long lines between words, and indents the continuation lines by `hang` more columns.
pub fn wrap(text: &str, width: usize, hang: usize) -> String {
    let mut lines = Vec::new();
    for paragraph in text.lines() {
        let words = paragraph.trim_start();
        let indent = paragraph.len() - words.len();
        let mut line = " ".repeat(indent);
        for word in words.split_inclusive(' ') {
            if measure_text_width(&line) + measure_text_width(word.trim_end()) > width
                && !line.trim().is_empty()
            {
                lines.push(std::mem::replace(&mut line, " ".repeat(indent + hang)).trim_end().to_string());
            }
            line += word;
        }
        lines.push(line);
    }
    lines.join("\n")
}

/// Formats a count with its noun, as in "1 row" or "12,345 rows".
pub fn count(number: u64, singular: &str) -> String {
    format!("{} {singular}{}", HumanCount(number), if number == 1 { "" } else { "s" })
}

/// Formats a duration with a precision that suits its length.
pub fn duration(seconds: f64) -> String {
    let whole = seconds.round() as u64;
    match whole {
        0..60 if seconds < 0.995 => format!("{seconds:.2} s"),
        0..60 => format!("{seconds:.1} s"),
        60..3600 => format!("{} min {:02} s", whole / 60, whole % 60),
        _ => format!("{} h {:02} min", whole / 3600, whole / 60 % 60),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantities_read_well() {
        assert_eq!(
            [count(1, "replica"), count(3, "replica"), count(12345, "row")],
            ["1 replica", "3 replicas", "12,345 rows"]
        );
        assert_eq!(
            [0.25, 21.44, 59.7, 3725.0].map(duration),
            ["0.25 s", "21.4 s", "1 min 00 s", "1 h 02 min"]
        );
    }
}
