//! Finds and formats the groups with the most rows, for a job's report.

use std::fmt::{self, Write};

use arrow::util::display::FormatOptions;
use tidewater_types::HotKeyTracker;

use crate::{ColumnarBatch, Grouping, ValueFormatter};

/// Keys are truncated to this length, because one may be a megabyte of text.
const MAX_KEY_CHARS: usize = 80;

impl Grouping {
    /// Offers complete groups to the list of hot keys. Only the few that enter the list are formatted.
    pub fn offer_hot_keys(&self, set: usize, groups: &ColumnarBatch, hottest: &mut HotKeyTracker) {
        if self.has_key(set) && self.aggregated_sets().contains(&set) {
            let mut to_beat = hottest.threshold_rows();
            for (group, &rows) in self.row_counts(set, groups).iter().enumerate() {
                if rows as u64 > to_beat {
                    hottest.offer(rows as u64, || self.format_key(set, groups, group));
                    to_beat = hottest.threshold_rows();
                }
            }
        }
    }

    /// Formats the key of one of these partials, as in `depot=HUB, day=2027-01-01`.
    pub fn format_key(&self, set: usize, partials: &ColumnarBatch, row: usize) -> String {
        let (mut words, options) = (TruncatedText::default(), FormatOptions::new().with_null("NULL"));
        for (at, (field, value)) in self.keys_of(set, &partials.slice(row, 1)).enumerate() {
            let _ = write!(words, "{}{}=", if at > 0 { ", " } else { "" }, field.name());
            let _ = ValueFormatter::new(&value, &options).and_then(|text| text.write(0, &mut words));
        }
        words.text
    }
}

/// Text that is truncated with an ellipsis. Control characters are replaced, so it is safe to print on a terminal.
#[derive(Default)]
struct TruncatedText {
    text: String,
    chars: usize,
}

impl Write for TruncatedText {
    fn write_str(&mut self, more: &str) -> fmt::Result {
        for next in more.chars() {
            self.chars += 1;
            match self.chars {
                ..=MAX_KEY_CHARS => self.text.push(if next.is_control() { '\u{fffd}' } else { next }),
                chars => {
                    self.text.extend((chars == MAX_KEY_CHARS + 1).then_some('…'));
                    return Err(fmt::Error);
                }
            }
        }
        Ok(())
    }
}
