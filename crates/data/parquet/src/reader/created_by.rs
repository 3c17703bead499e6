//! What a footer's `created_by` says about the faults of the program that wrote the file.
//!
//! A false statistic cannot be detected without reading the row group that it was meant to save, and
//! most Parquet libraries have written false ones in some release. So statistics are used only if the
//! writer is on an allowlist. Any other file is read in full, which costs time and nothing else.

use parquet::basic::Type;

/// The major and minor version.
type Version = (u32, u32);

/// The name under which Arrow C++ and pyarrow wrote until version 4.
const OLD_ARROW: &str = "parquet-cpp";

#[derive(Default)]
pub(super) struct CreatedBy {
    application: String,
    version: Option<Version>,
}

impl CreatedBy {
    /// The format is `APPLICATION version VERSION (build HASH)`. Other text gives an unknown writer.
    pub fn parse(text: &[u8]) -> Self {
        let text = String::from_utf8_lossy(text);
        let Some((application, version)) = text.split_once(" version ") else { return Self::default() };
        let mut numbers = version
            .trim_start_matches('v')
            .trim_start_matches("py-")
            .split('.')
            .map(|number| number.parse().ok());
        let major = numbers.next().flatten();
        let minor = numbers.next().flatten();
        Self { application: application.into(), version: major.zip(minor) }
    }

    /// Whether the bounds and null counts of a column of this type can be used for pruning.
    pub fn has_reliable_statistics(&self, physical: Type) -> bool {
        let first_reliable: Version = match self.application.as_str() {
            // Earlier versions compared every type as signed (PARQUET-686).
            "parquet-mr" => (1, 10),
            // Dictionary arrays of strings got a null count of zero (ARROW-12513), and later the
            // statistics of only their first batch (apache/arrow#15042 and #34106).
            "parquet-cpp-arrow" if physical == Type::BYTE_ARRAY => (12, 0),
            "parquet-cpp-arrow" => (4, 0),
            // Earlier versions truncated the bounds of decimals (apache/arrow-rs#5075).
            "parquet-rs" => (50, 0),
            // DataFusion writes with parquet-rs, under its own name.
            "datafusion" => (35, 0),
            // So does delta-rs. Its crate and its Python package both had parquet-rs 50 by this version.
            "delta-rs" => (0, 18),
            // Earlier versions do not say which version they are.
            "DuckDB" => (1, 1),
            _ => return false,
        };
        self.version.is_some_and(|version| version >= first_reliable)
    }

    /// Whether version 2 data pages are compressed even where their headers deny it (ARROW-10353).
    pub fn always_compresses_pages(&self) -> bool {
        self.application == OLD_ARROW
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn statistics_are_reliable_only_from_listed_writers() {
        for (text, for_numbers, for_strings) in [
            ("parquet-mr version 1.13.1 (build db4183109d5b734ec5930d870cdae161e408ddba)", true, true),
            ("parquet-mr version 1.9.0-cdh6.3.4 (build 0)", false, false),
            ("parquet-mr", false, false),
            ("parquet-cpp version 1.5.1-SNAPSHOT", false, false),
            ("parquet-cpp-arrow version 4.0.1", true, false),
            ("parquet-cpp-arrow version 20.0.0-SNAPSHOT", true, true),
            ("DuckDB version v1.1.3-dev1554 (build 0)", true, true),
            ("delta-rs version py-1.7.0", true, true),
            ("delta-rs version 0.16.5", false, false),
            ("DuckDB", false, false),
            ("Polars", false, false),
            ("Parquet.Net version 4.25.0 (build 0)", false, false),
            ("", false, false),
            // Saved tables must stay prunable.
            (parquet::file::properties::DEFAULT_CREATED_BY, true, true),
        ] {
            let writer = CreatedBy::parse(text.as_bytes());
            assert_eq!(writer.has_reliable_statistics(Type::INT64), for_numbers, "{text}");
            assert_eq!(writer.has_reliable_statistics(Type::BYTE_ARRAY), for_strings, "{text}");
        }
    }
}
