//! What people see. Results go to standard output, and everything else to standard error.

pub mod progress;
pub mod report;
pub mod rows;

use std::io::{self, Write};

use comfy_table::{CellAlignment, ContentLineStyle, Table, presets};
use indicatif::HumanCount;

/// Says something on standard error. Unlike `eprintln!`, it survives a closed terminal.
pub fn note(text: impl AsRef<str>) {
    let _ = writeln!(io::stderr(), "{}", text.as_ref());
}

pub fn print(text: impl std::fmt::Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

pub fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    print(serde_json::to_string_pretty(value)?)
}

/// A table with these headings. Those that start with `>` are aligned to the right.
pub fn table(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Table {
    let columns = headings.iter().map(|heading| (heading.trim_start_matches('>'), heading.starts_with('>')));
    let mut table = empty_table(columns);
    table.add_rows(rows);
    table
}

/// Each column is a name, and whether it is aligned to the right.
fn empty_table<'a>(columns: impl Iterator<Item = (&'a str, bool)>) -> Table {
    let (names, to_the_right): (Vec<_>, Vec<_>) = columns.unzip();
    let solid = ContentLineStyle::new('│', '│', '│');
    let mut table = Table::new();
    table.load_style(
        presets::UTF8_FULL_CONDENSED.with_rounded_corners().header_lines(solid).content_lines(solid),
    );
    table.set_header(names);
    for (column, _) in table.column_iter_mut().zip(to_the_right).filter(|(_, right)| *right) {
        column.set_cell_alignment(CellAlignment::Right);
    }
    table
}

/// "1 row", or "12,345 rows".
pub fn count(number: u64, singular: &str) -> String {
    let noun = match (number, singular.strip_suffix('y')) {
        (1, _) => singular.into(),
        (_, Some(stem)) => format!("{stem}ies"),
        (_, None) => format!("{singular}s"),
    };
    format!("{} {noun}", HumanCount(number))
}

/// A length of time, to the precision that a person cares about.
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
            [count(1, "copy"), count(3, "copy"), count(12345, "row")],
            ["1 copy", "3 copies", "12,345 rows"]
        );
        assert_eq!(
            [0.25, 21.44, 59.7, 3725.0].map(duration),
            ["0.25 s", "21.4 s", "1 min 00 s", "1 h 02 min"]
        );
    }
}
