//! Finds the columns of different files whose names differ only in what cannot be seen, such as a second byte order mark, a
//! no-break space, or the way in which an accent is encoded. Each would be NULL in the other's files.

use std::collections::{HashMap, HashSet};

use icu_normalizer::ComposingNormalizerBorrowed;
use tidewater_types::Failure;

#[derive(Default)]
pub(super) struct Lookalikes {
    /// The looks that one file has for several columns.
    distinct: HashSet<String>,
}

fn look(name: &str) -> String {
    let visible = name.trim_matches(|it: char| it.is_whitespace() || matches!(it, '\u{FEFF}' | '\u{200B}'));
    ComposingNormalizerBorrowed::new_nfc().normalize(visible).to_lowercase()
}

impl Lookalikes {
    pub fn add_file<'a>(&mut self, names: impl Iterator<Item = &'a String> + Clone) {
        let mut seen = HashSet::new();
        if names.clone().any(|name| !name.is_ascii()) {
            self.distinct.extend(names.map(|name| look(name)).filter(|it| !seen.insert(it.clone())));
        }
    }

    /// The refusal for each such column of the table.
    pub fn conflicts(&self, names: &[String]) -> Vec<(String, Failure)> {
        let mut first = HashMap::new();
        let mut conflicts = Vec::new();
        let has_any = names.iter().any(|it| !it.is_ascii());
        for name in names.iter().filter(|_| has_any) {
            let other: &String = first.entry(look(name)).or_insert(name);
            if other != name && !(other.is_ascii() && name.is_ascii()) && !self.distinct.contains(&look(name))
            {
                let [one, another] = [other, name].map(|it| it.escape_default());
                let failure = Failure::invalid(format!(
                    "some files have the column \"{one}\" and others \"{another}\", which look the same: correct the files"
                ));
                conflicts.extend([other, name].map(|it| (it.clone(), failure.clone())));
            }
        }
        conflicts
    }
}
