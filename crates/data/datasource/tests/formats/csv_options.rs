//! Tests of the options of CSV files, and of compressed text.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use arrow::array::AsArray;
use proptest::prelude::*;
use tempfile::TempDir;

use crate::csv::check_table;
use crate::{check_invalid, check_refused, read};

/// Writes the files to a new folder, and returns that folder's path with the options.
pub fn table(files: &[(&str, &[u8])], options: &str) -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(folder.path().join(name), bytes).unwrap());
    let path = format!("{}{options}", folder.path().display()).into();
    (folder, path)
}

pub fn gzip(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

#[track_caller]
fn check(text: &str, options: &str, expected: &[&str]) {
    check_table(&table(&[("a.csv", text.as_bytes())], options).1, expected);
}

#[test]
fn the_dialect_can_be_stated() {
    check("a:b\n1:x,y\n", "#delimiter=:", &["a Int64: 1", "b Utf8: x,y"]);
    check("a&b\n1&2\n", "#delimiter=%26", &["a Int64: 1", "b Int64: 2"]);
    check("a;b\n1;2\n", "#delimiter=,", &["a;b Utf8: 1;2"]);
    check("a,b\n'x,''y',\"\n", "#quote='", &["a Utf8: x,'y", "b Utf8: \""]);
    check("a\tb\n\"5\" disk\t\"\n", "#delimiter=tab&quote=", &["a Utf8: \"5\" disk", "b Utf8: \""]);
    check("a,b\n\"x\\\"y\\\\\",c:\\d\n", "#escape=\\", &["a Utf8: x\"y\\", "b Utf8: c:\\d"]);
    check("n,s\nNA,NA\n,\n1,x\n", "#null=NA&empty_rows=keep", &["n Int64: NULL|NULL|1", "s Utf8: NULL||x"]);
    check_table(&table(&[("000000_0", b"a\n1\n"), ("README", b"Hi")], "#format=csv").1, &["a Int64: 1"]);
}

#[test]
fn an_escape_character_that_escapes_nothing_is_kept() {
    let text = [r#""C:\temp",1"#, r#""\\\n\"\,",2"#, "\"a\\\nb\",3"].join("\r\n");
    check(&text, "#escape=\\&columns=s,n", &["s Utf8: C:\\temp|\\\\n\"\\,|a\\\nb", "n Int64: 1|2|3"]);
}

#[test]
fn a_header_is_optional() {
    check("1,x\n2,y\n", "#header=false", &["column0 Int64: 1|2", "column1 Utf8: x|y"]);
    check("1,x\n2,y\n", "#columns=n:SMALLINT,s", &["n Int16: 1|2", "s Utf8: x|y"]);
    check("1,7\n2,8\n", "#header=true", &["1 Int64: 2", "7 Int64: 8"]);
    check_refused(&table(&[("a.csv", b"1,x\n2\n")], "#header=false").1, &["line 2", "the table has 2"]);
    let only_first_has_header = [("a.csv", &b"k\nx\n"[..]), ("b.csv", b"y\nz\n")];
    check_refused(&table(&only_first_has_header, "").1, &["b.csv has no column in common with", "a.csv"]);
    let many = [("a.csv", &b"k\nx\n"[..]), ("b.csv", b"y\nz\n"), ("c.csv", b"k\nx\n")];
    check_refused(&table(&many, "#schema_files=2").1, &["b.csv", "none of the table's columns"]);
}

#[test]
fn stated_types_replace_inferred_ones_and_never_round_a_decimal() {
    check(
        "zip,n,price\n1234,007,1.5\n",
        "#types=zip:VARCHAR,N:INT,price:DECIMAL(5, 2)",
        &["zip Utf8: 1234", "n Int32: 7", "price Decimal128(5, 2): 1.50"],
    );
    for (value, type_name) in
        [("1.234", "DECIMAL(5,2)"), ("1234", "DECIMAL(5,2)"), ("300", "TINYINT"), ("1.5", "INT")]
    {
        let text = format!("v\n1\n{value}\n");
        let (_folder, path) = table(&[("a.csv", text.as_bytes())], &format!("#types=v:{type_name}"));
        check_refused(&path, &["line 3", value, "stated type"]);
    }
    for (options, words) in [
        ("#types=w:INT", "no column \"w\""),
        ("#types=v:NUMBER", "is not a type"),
        ("#header=maybe", "true or false"),
        ("#header=true&colour=red", "is not an option"),
        ("#snapshot=1", "does not apply to CSV"),
    ] {
        check_invalid(&table(&[("a.csv", b"v\n1\n")], options).1, &[words]);
    }
}

#[test]
fn compressed_files_are_read_whole_and_damage_is_an_error() {
    let lines: String = (0..200_000).map(|row| format!("{row},x\n")).collect();
    let zstd = |bytes: &[u8]| zstd::encode_all(bytes, 0).unwrap();
    for (name, compress) in [("a.csv.gz", &gzip as &dyn Fn(&[u8]) -> Vec<u8>), ("a.csv.zst", &zstd)] {
        // Concatenated members and frames are one file.
        let whole = [compress(b"\xEF\xBB\xBFn,s\n"), compress(lines.as_bytes())].concat();
        let rows = read(&table(&[(name, &whole), ("b.csv", b"s,n\ny,1\n")], "").1, 10_000);
        assert_eq!((rows.num_rows(), rows.num_columns()), (200_001, 2));
        check_refused(&table(&[(name, &whole[..whole.len() - 3])], "").1, &[name, "corrupt or truncated"]);
        let bad_line = [whole, compress(b"1\n")].concat();
        check_refused(&table(&[(name, &bad_line)], "").1, &["line 200002", "1 field"]);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn split_points_follow_the_dialect(
        fields in prop::collection::vec(["[x';\\\\\n]{0,9}", "x[x'\\\\]{0,4}"], 1..60),
        is_quoted: bool,
        split_size in 1u64..200,
    ) {
        let fields = fields.into_iter().map(|[first, second]| [if is_quoted { first } else { format!("'{second}") }, second]);
        let fields = Vec::from_iter(fields);
        let line = |[first, second]: &[String; 2]| match is_quoted {
            true => format!("'{}';{second}\n", first.replace('\\', "\\\\").replace('\'', "\\'")),
            false => format!("{first};{second}\n"),
        };
        let text: String = fields.iter().map(line).collect();
        let options = format!("#columns=a,b&delimiter=;&escape=\\&quote={}", if is_quoted { "'" } else { "" });
        let rows = read(&table(&[("a.csv", text.as_bytes())], &options).1, split_size);
        let column = |index: usize| rows.column(index).as_string::<i32>().iter().map(|text| text.unwrap_or("").to_owned());
        prop_assert_eq!(column(0).zip(column(1)).map(Into::into).collect::<Vec<[String; 2]>>(), fields);
    }
}

#[test]
fn only_the_last_format_in_a_name_makes_a_file_tab_separated() {
    check_table(
        &table(&[("a.tsv.csv", b"x,1\n")], "#header=false").1,
        &["column0 Utf8: x", "column1 Int64: 1"],
    );
    for name in ["a.tsv", "a.csv.tsv", "a.tsv.gz"] {
        check_table(&table(&[(name, b"x,1\n")], "#header=false").1, &["column0 Utf8: x,1"]);
    }
}

#[test]
fn a_stated_decimal_with_a_huge_exponent_is_not_rounded() {
    let options = "#columns=n:DECIMAL(10,2)";
    check_refused(
        &table(&[("a.csv", b"1e-99999999999\n")], options).1,
        &["is not a value of the stated type"],
    );
    check("0e-99999999999\n0E-15\n", options, &["n Decimal128(10, 2): 0.00|0.00"]);
}
