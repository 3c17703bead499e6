//! A file is read as CSV only if its content is delimited text with a header.

use std::fs;

use crate::csv::check;
use crate::{check_invalid, check_refused};

/// Checks the content under a CSV name, under no suffix, and as the last file of a folder.
#[track_caller]
fn check_not_csv(content: &[u8], words: &str) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("a.csv"), "a\n1\n").unwrap();
    fs::write(folder.path().join("z.csv"), content).unwrap();
    check_invalid(folder.path(), &["z.csv", words]);
    fs::write(folder.path().join("data"), content).unwrap();
    if !content.starts_with(b"PAR1") {
        check_invalid(&folder.path().join("data"), &["data", words]);
    }
}

#[test]
fn other_text_formats_are_refused() {
    for json in [
        "{\"a\":1,\"b\":2}\n{\"a\":3,\"b\":4}\n",
        "\u{FEFF}\n {\n  \"a\": 1\n}",
        "[\n{\"a\":1}\n]",
        "[1,2]\n[3,4]\n",
        "[null,2]\n[3,4]\n",
        "{}\n{}\n",
    ] {
        check_not_csv(json.as_bytes(), "JSON");
    }
    check_not_csv(b"<?xml version=\"1.0\"?>\n<a/>\n", "XML");
    check_not_csv(b"<!DOCTYPE html>\n<p>Not found</p>\n", "HTML");
    check_not_csv(b"version https://git-lfs.github.com/spec/v1\noid sha256:00\nsize 9\n", "Git LFS");
}

#[test]
fn binary_content_is_refused() {
    let text = "a,b\n1,2\n";
    let little_endian: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    check_not_csv(&little_endian, "UTF-8");
    check_not_csv(b"BZh91AY&SY\x01\x02\xFF", "bzip2");
    check_not_csv(b"ORC\n\x0B\n\x03\0\0\0\x12\x04", "ORC");
    check_not_csv(b"Obj\x01\x04\x14avro.codec", "Avro");
    check_not_csv(b"ARROW1\0\0", "Arrow");
    check_not_csv(b"PAR1\x15\x04\x15", "Parquet");
    check_not_csv(b"%PDF-1.4\n%\xE2\xE3\xCF\xD3\n", "UTF-8");
    check_not_csv(&[0; 4096], "UTF-8");
}

#[test]
fn other_delimiters_are_detected_and_must_be_the_same_in_every_file() {
    let numbers = ["a Int64: 1", "b Int64: 2"];
    for (text, expected) in [
        ("a\tb\n1\t2\n", numbers),
        ("a\tb\n", ["a Utf8: ", "b Utf8: "]),
        ("a\tb\nx, y\t2\n", ["a Utf8: x, y", "b Int64: 2"]),
        ("a;b\r\n1,5;2\r\n", ["a Float64: 1.5", "b Int64: 2"]),
        ("\"a\";\"b\"\n\"1\";\"2\"\n", numbers),
        ("item;price, EUR\nx;1,5\ny;2,5\n", ["item Utf8: x|y", "price, EUR Float64: 1.5|2.5"]),
        ("a|b\n1|2\n", numbers),
        ("a\u{1}b\n1\u{1}2\n", numbers),
    ] {
        check(text, &expected);
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("a.csv"), "a,b\n1,2\n").unwrap();
        fs::write(folder.path().join("z.csv"), text).unwrap();
        check_invalid(folder.path(), &["z.csv", "seem to be separated by"]);
    }
}

#[test]
fn a_file_with_no_header_is_refused() {
    for text in
        ["1,x\n2,y\n", "x,,2027-01-01\ny,1,2027-01-02\n", "1.5\n2\n", "1,x\n", "x,2026,2027\ny,2020,2030\n"]
    {
        check_not_csv(text.as_bytes(), "no header");
    }
}

#[test]
fn a_first_row_that_is_unlike_the_others_is_not_taken_for_a_header() {
    for text in [
        "N/A,5.5\n3,4.5\n",
        "007,1\n10,2\n",
        "007,x\n008,y\n",
        "+47,x\n+46,y\n",
        "007,x\n10,y\n",
        "1,x\nA2,y\n",
        "N/A,N/A,5.5\n3,1,4.5\n",
        "N/A,5,6\n3,4,5\n",
    ] {
        check_not_csv(text.as_bytes(), "no header");
    }
    check("id,1,2\n7,5,6\n", &["id Int64: 7", "1 Int64: 5", "2 Int64: 6"]);
    check("id,type\n7,type\n", &["id Int64: 7", "type Utf8: type"]);
    check("id,2027-01-01\nx,5\n", &["id Utf8: x", "2027-01-01 Int64: 5"]);
    check(",name\n0,x\n", &["column0 Int64: 0", "name Utf8: x"]);
}

#[test]
fn a_header_that_has_something_of_a_row_is_still_a_header() {
    for text in [
        "word\napple\nword\n",
        &format!("key,value\n{}key,y\n", "name,x\n".repeat(100)),
        &format!("sex,smoker\n{}", "f,smoker\nm,non-smoker\n".repeat(100)),
        "name,note,\nx,y,z\n",
        ",,name\n1,2,x\n",
        "depot,01,02,03\nx,5,6,7\n",
        "id,2025,2024\n1,5,6\n",
        "id,weight,0.5\n1,2.5,3.5\n",
        "time,400,410,420\n06:30,1.5,2.5,3.5\n",
        "id,true,predicted\n1,x,y\n",
    ] {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("a.csv"), text).unwrap();
        assert_eq!(crate::read(folder.path(), 1 << 20).num_rows(), text.lines().count() - 1, "{text}");
    }
}

#[test]
fn csv_that_resembles_something_else_is_read() {
    check("path\na;b\nc|d\te\n", &["path Utf8: a;b|c|d\te"]);
    check("\"a;b\"\n1;2\n", &["a;b Utf8: 1;2"]);
    check("in|out\nin\n", &["in|out Utf8: in"]);
    check("a;b,c,d\n1;2,3,4\n", &["a;b Utf8: 1;2", "c Int64: 3", "d Int64: 4"]);
    check("ORCID,[b]\n1,\0\n", &["ORCID Int64: 1", "[b] Utf8: \0"]);
    check("[id],{b}\n1,2\n", &["[id] Int64: 1", "{b} Int64: 2"]);
    check("depot,2026,2027\nx,1,2\n", &["depot Utf8: x", "2026 Int64: 1", "2027 Int64: 2"]);
    check(",0,1\n0,5,6\n", &["column0 Int64: 0", "0 Int64: 5", "1 Int64: 6"]);
    check("id,2027\n1,2\n", &["id Int64: 1", "2027 Int64: 2"]);
    check("json\n\"{\"\"a\"\":1}\"\n", &["json Utf8: {\"a\":1}"]);
}

#[test]
fn text_after_a_closing_quote_is_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.csv");
    for field in [r#""say \"hi\" now""#, r#""5" disk"#, r#"""x"#] {
        for rows_before in [0, 100_000] {
            fs::write(&path, format!("n,v\n{}1,{field}\n", "1,\"a\"\"b\"\n".repeat(rows_before))).unwrap();
            check_refused(&path, &[&format!("a.csv: line {}", rows_before + 2), "closing quote"]);
        }
    }
}

#[test]
fn a_generated_column_name_never_takes_a_real_one() {
    check("a,a,a_1\n1,2,3\n", &["a Int64: 1", "a_2 Int64: 2", "a_1 Int64: 3"]);
    check("a,a,A_1\n1,2,3\n", &["a Int64: 1", "a_2 Int64: 2", "A_1 Int64: 3"]);
    check(",column0\n1,2\n", &["column0_1 Int64: 1", "column0 Int64: 2"]);
    check("a,A\n1,2\n", &["a Int64: 1", "A Int64: 2"]);
}
