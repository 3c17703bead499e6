//! Draws aligned tables within a given width.
//!
//! A line that the terminal wraps is unreadable, and a truncated value is misleading. A table that is too
//! wide is therefore *folded*: its columns are divided among several tables, each of which repeats the first
//! column.

use std::ops::Range;

use comfy_table::{CellAlignment, ContentArrangement, ContentLineStyle, Table, presets};
use console::measure_text_width;

/// A folded table is shown this many rows at a time, so that the parts of a row stay close together.
const FOLDED_ROWS: usize = 20;
/// Each cell has a space on either side, and one border.
const CELL_MARGIN: usize = 3;

pub struct TextTable {
    /// Each column's name, and whether it is aligned to the right.
    pub columns: Vec<(String, bool)>,
    pub rows: Vec<Vec<String>>,
}

impl TextTable {
    /// Headings that start with `>` are aligned to the right.
    pub fn new(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> Self {
        let column = |heading: &&str| (heading.trim_start_matches('>').into(), heading.starts_with('>'));
        Self { columns: headings.iter().map(column).collect(), rows: rows.into_iter().collect() }
    }

    /// Returns the width of a line if the table is not folded.
    pub fn width(&self) -> usize {
        1 + self.column_widths().iter().sum::<usize>()
    }

    /// Adds a column of row numbers, which identify rows across the parts of a folded table.
    pub fn number_rows(&mut self, first: u64) {
        self.columns.insert(0, ("#".into(), true));
        self.rows.iter_mut().zip(first..).for_each(|(row, number)| row.insert(0, number.to_string()));
    }

    pub fn draw(&self, width: usize) -> String {
        let folds = self.folds(width);
        let pages: Vec<_> = match folds.len() > 1 && !self.rows.is_empty() {
            true => self.rows.chunks(FOLDED_ROWS).collect(),
            false => vec![&self.rows],
        };
        let parts =
            pages.iter().flat_map(|rows| folds.iter().map(|fold| self.part(rows, fold.clone(), width)));
        parts.collect::<Vec<_>>().join("\n")
    }

    fn column_widths(&self) -> Vec<usize> {
        let width = |(at, (name, _)): (usize, &(String, bool))| {
            let cells = self.rows.iter().map(|row| &row[at]).chain([name]);
            CELL_MARGIN + cells.map(|cell| measure_text_width(cell)).max().unwrap_or(0)
        };
        self.columns.iter().enumerate().map(width).collect()
    }

    /// Divides the columns after the first into groups that fit beside it. A group has at least one column.
    fn folds(&self, width: usize) -> Vec<Range<usize>> {
        let widths = self.column_widths();
        let mut folds = Vec::new();
        let mut start = 1;
        for end in 2..widths.len() {
            if 1 + widths[0] + widths[start..=end].iter().sum::<usize>() > width {
                folds.push(start..end);
                start = end;
            }
        }
        folds.push(start..widths.len());
        folds
    }

    fn part(&self, rows: &[Vec<String>], fold: Range<usize>, width: usize) -> String {
        let shown = || [0].into_iter().chain(fold.clone());
        let solid = ContentLineStyle::new('│', '│', '│');
        let mut table = Table::new();
        table.load_style(
            presets::UTF8_FULL_CONDENSED.with_rounded_corners().header_lines(solid).content_lines(solid),
        );
        table.set_header(shown().map(|at| &self.columns[at].0));
        table.add_rows(rows.iter().map(|row| shown().map(|at| &row[at])));
        for (column, _) in table.column_iter_mut().zip(shown()).filter(|(_, at)| self.columns[*at].1) {
            column.set_cell_alignment(CellAlignment::Right);
        }
        // A single value that is too long is wrapped onto several lines.
        if let Ok(width) = width.try_into() {
            table.set_content_arrangement(ContentArrangement::Dynamic).set_width(width);
        }
        table.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wide_table_is_folded_and_loses_nothing() {
        let row = ["w1", "東京", "1234567890", "a text that is much too long"].map(String::from);
        let grid = TextTable::new(&["id", "city", ">scans", "note"], [row.into()]);
        assert_eq!(grid.draw(grid.width()).lines().count(), 5);
        let folded = "\
╭────┬──────┬────────────╮
│ id │ city │      scans │
╞════╪══════╪════════════╡
│ w1 │ 東京 │ 1234567890 │
╰────┴──────┴────────────╯
╭────┬────────────────╮
│ id │ note           │
╞════╪════════════════╡
│ w1 │ a text that is │
│    │ much too long  │
╰────┴────────────────╯";
        assert_eq!(grid.draw(26), folded);
    }
}
