//! Recognizes the rows in which a report adds up other rows, by their labels.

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
    /// `Oslo Total`, the name `Total Logistics`, or the `All` of pandas' margins.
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
            (label == b"All" || ends.into_iter().any(is_total)).then_some(Self::Qualified)
        }
    }
}

/// The sum of each column over the rows so far.
pub(super) struct RunningSums {
    sums: Vec<f64>,
    rows: usize,
}

impl RunningSums {
    pub fn new(columns: usize) -> Self {
        Self { sums: vec![0.0; columns], rows: 0 }
    }

    /// Adds a row, and returns whether it has a label, and in some column the sum of the rows above it.
    pub fn is_total<'a>(&mut self, mut fields: impl Iterator<Item = &'a [u8]> + Clone) -> bool {
        const TOLERANCE: f64 = 1e-9;
        let mut has_sum = false;
        for (sum, field) in self.sums.iter_mut().zip(fields.clone()) {
            let text =
                str::from_utf8(field).ok().filter(|it| it.ends_with(|last: char| last.is_ascii_digit()));
            let number = text.and_then(|it| it.replace(',', ".").parse::<f64>().ok()).unwrap_or_default();
            // An index counts 0, 1, 2, 3, and so has one such sum by chance.
            has_sum |= (*sum - number).abs() < number.abs() * TOLERANCE && number > self.rows as f64 + 1.0;
            *sum += number;
        }
        self.rows += 1;
        has_sum && self.rows > 2 && fields.any(|field| Label::of(field).is_some())
    }
}
