//! Recognizes the rows in which a report adds up other rows, by their first field that is not empty.

#[rustfmt::skip]
const WORDS: &[&str] = &[
    "total", "totals", "grand total", "subtotal", "sum", "summe", "gesamt", "gesamtergebnis", "totaal", "eindtotaal",
    "totale", "totalt", "total général", "total general", "total geral", "合計", "総計", "合计", "总计",
];
/// With this capital, they are hardly ever data.
const SUBTOTALS: &[&str] =
    &["Subtotal", "SUBTOTAL", "Sub-total", "Zwischensumme", "Sous-total", "小計", "小计"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Label {
    /// `Subtotal` or `Subtotal Oslo`.
    Subtotal,
    /// `Total`, which may also be a name or a category.
    Total,
    /// `total` or `sum`, which any list of words has.
    Word,
    /// `Oslo Total`, or the name `Total Logistics`.
    Qualified,
}

impl Label {
    pub fn of(field: &[u8]) -> Option<Self> {
        let label = field.strip_suffix(b":").unwrap_or(field);
        let mut words = label.split(|&byte| byte == b' ');
        let ends = [words.next(), words.next_back()].into_iter().flatten();
        let is_total = |text: &[u8]| WORDS.iter().any(|it| it.as_bytes().eq_ignore_ascii_case(text));
        if ends.clone().any(|word| SUBTOTALS.iter().any(|it| it.as_bytes() == word)) {
            Some(Self::Subtotal)
        } else if is_total(label) {
            Some(if label[0].is_ascii_lowercase() { Self::Word } else { Self::Total })
        } else {
            ends.into_iter().any(is_total).then_some(Self::Qualified)
        }
    }
}
