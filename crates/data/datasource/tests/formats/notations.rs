//! A column of numbers or dates is read as one, or is refused. It never becomes text unasked.

use crate::check_refused;
use crate::csv::check_table;
use crate::csv_options::table;

/// Makes a file with semicolons, whose column `v` has these values.
fn file(values: &str) -> String {
    format!("k;v\n{}", String::from_iter(values.split('|').map(|value| format!("x;{value}\n"))))
}

#[track_caller]
fn check(values: &str, options: &str, expected: &str) {
    let keys = format!("k Utf8: {}", vec!["x"; values.split('|').count()].join("|"));
    check_table(&table(&[("a.csv", file(values).as_bytes())], options).1, &[&keys, &format!("v {expected}")]);
}

#[track_caller]
fn check_doubtful(values: &str, words: &[&str]) {
    check_refused(&table(&[("a.csv", file(values).as_bytes())], "").1, &[&["column \"v\""], words].concat());
    check(values, "#types=v:VARCHAR", &format!("Utf8: {values}"));
}

#[test]
fn numbers_are_read_in_the_only_notation_that_fits() {
    check("9,5|-100,25|25", "", "Float64: 9.5|-100.25|25.0");
    check("1.200|1.234,5", "", "Float64: 1200.0|1234.5");
    check("1,200|1,234.5", "", "Float64: 1200.0|1234.5");
    check("1,200|1,234,567|\u{2212}3", "", "Int64: 1200|1234567|-3");
    check("1\u{A0}234,5|1 200|1,5E+03", "", "Float64: 1234.5|1200.0|1500.0");
    check("1,00,000|12,34,567.5|9,999", "", "Float64: 100000.0|1234567.5|9999.0");
    check("1.200|0.250", "", "Float64: 1.2|0.25");
}

#[test]
fn a_separator_with_two_meanings_is_settled_by_an_option_or_another_column() {
    check_doubtful("1.200|950", &["\"1.200\" in row 1", "decimal=,"]);
    check_doubtful("950|1,200", &["\"1,200\" in row 2", "decimal=."]);
    check("1.200|950", "#decimal=,", "Int64: 1200|950");
    check("1.200|950", "#thousands=,", "Float64: 1.2|950.0");
    check("001,5", "#decimal=,&types=v:DECIMAL(5,2)", "Decimal128(5, 2): 1.50");
    check_table(&table(&[("a.csv", b"n;x\n1.200;3,5\n")], "").1, &["n Int64: 1200", "x Float64: 3.5"]);
    check_table(&table(&[("a.csv", b"n,s\n1.200,x\n")], "").1, &["n Float64: 1.2", "s Utf8: x"]);
    check_refused(&table(&[("a.csv", b"ids,s\n\"1,2\",x\n")], "").1, &["decimal comma"]);
}

#[test]
fn points_between_thousands_are_not_taken_for_decimal_points() {
    let tabs = |rows: &str| table(&[("a.csv", format!("k\tv\n{rows}").as_bytes())], "");
    check_refused(&tabs("x\t1.200\nx\t950\n").1, &["decimal=,"]);
    check_table(&tabs("x\t1.200\nx\t0\n").1, &["k Utf8: x|x", "v Float64: 1.2|0.0"]);
    check_table(&tabs("x\t1.125\nx\t2\n").1, &["k Utf8: x|x", "v Float64: 1.125|2.0"]);
    check_table(
        &table(
            &[("a.csv", b"n;x\n950;3,5\n"), ("b.csv", b"n;x\n1.200;4\n")],
            "#schema_files=1&types=n:DOUBLE",
        )
        .1,
        &["n Float64: 950.0|1200.0", "x Float64: 3.5|4.0"],
    );
}

#[test]
fn amounts_and_dates_that_no_notation_reads_are_not_text() {
    let amounts = "kr 100|100,50 kr|-1.200,50 kr.|kr. 5|R$ 20,00|CHF 1'200.50|100 USD|₩1,200|100:00:00";
    let dates = "5. 1. 2027|2027. 01. 05.|5.1.2027.|5.1.2027 9.30|2027年1月5日|5. März 2027|5 de enero de 2027|05JAN2027|\
                 Tuesday, January 5, 2027|05/Jan/2027:10:00:00 +0000|Tue Jan  5 10:00:00 2027|05-JAN-27 10.00.00 AM|\
                 2027-01-05 10:00:00 +0100 CET";
    for value in amounts.split('|').chain(dates.split('|')) {
        check_doubtful(value, &[value]);
    }
    check("5. 1. 2027", "#date_format=%d. %m. %Y", "Date32: 2027-01-05");
    check("05JAN2027", "#date_format=%d%b%Y", "Date32: 2027-01-05");
}

#[test]
fn dates_are_read_in_the_only_order_that_fits() {
    for values in [
        "1/13/2027|3/4/2026",
        "13-01-2027|04-03-2026",
        "13.1.2027|4.3.2026",
        "2027/01/13|2026/3/4",
        "13 Jan 2027|March 4, 2026",
    ] {
        check(values, "", "Date32: 2027-01-13|2026-03-04");
    }
    let times = "Timestamp(µs): 2027-01-13T00:30:00|2027-01-13T14:30:00";
    check("2027-01-13 0:30:00|2027-01-13 14:30:00", "", times);
    check("1/13/2027 12:30 AM|1/13/2027, 2:30:00 PM", "", times);
    check("13/01/27 0:30|13/01/27 14:30", "#date_format=%d/%m/%y", times);
    check("1970-01-01 00:00:01.000 Z", "", "Timestamp(µs, \"UTC\"): 1000000");
    check("20270113", "#date_format=%Y%m%d&types=v:DATE", "Date32: 2027-01-13");
    check("1/2/2027", "#date_format=%d/%m/%Y", "Date32: 2027-02-01");
    check_table(
        &table(&[("a.csv", b"a,b\n1/2/2027,13/2/2027\n")], "").1,
        &["a Date32: 2027-02-01", "b Date32: 2027-02-13"],
    );
    for values in ["1/2/2027|3/4/2027", "1/13/2027|13/1/2027", "13/01/27"] {
        check_doubtful(values, &["date_format"]);
    }
    check_refused(&table(&[("a.csv", b"v\n13/01/27\n")], "#date_format=%d/%m/%Y").1, &["13/01/27"]);
}

#[test]
fn a_marker_among_numbers_is_null() {
    check("9|\\N|NULL|NA| |100", "", "Int64: 9|NULL|NULL|NULL|NULL|100");
    check("NA|\\N|NO", "", "Utf8: NA|NULL|NO");
    check("\\N", "#null=", "Utf8: \\N");
    check("9|-", "#null=-", "Int64: 9|NULL");
    check_refused(&table(&[("a.csv", b"n,s\nNA,NA\n1,x\n")], "").1, &["column \"s\"", "null=NA"]);
}

#[test]
fn a_bad_value_among_numbers_or_dates_is_named() {
    for bad in ["#REF!", "-", "unknown", "about 5", "12kg", "(9.25)", "9.25-", "$5", "5%", "+5", "１２"] {
        check_doubtful(&format!("9|{bad}|100"), &[&format!("{bad:?} in row 2")]);
    }
    for bad in ["2027-02-30", "0000-00-00", "2027-13-45", "2027-10-31 02:30:00 Europe/Oslo", "soon"] {
        check_doubtful(&format!("2027-01-01|{bad}"), &[bad]);
    }
    check_doubtful("none|none|none|9|100", &["null=none"]);
}

#[test]
fn codes_stay_text() {
    for values in [
        "0150|5003|7010",
        "536365|536366|C536379",
        "12|14|14b",
        "1.2|1.10|1.2.3",
        "192.168.100.200|10.100.200.250",
        "192.168.100.200|192.168.100.201|10.0.0.1",
        "912 345 678|987 654 321",
        "12345|12345-6789",
        "7732-18-5|64-17-5",
        "1917|Up|Heat",
        "5G|4G",
        "Gate 12|Gate 7",
        "12 George 2000",
        "12 May Street, Flat 3",
        "2027-01-05-0001",
        "2027-01-05 team meeting",
        "2027-01-04 - 2027-01-10",
    ] {
        check(values, "", &format!("Utf8: {values}"));
    }
}

#[test]
fn a_late_value_widens_a_small_table_and_is_never_misread_in_a_large_one() {
    let text = |first: &str, last: &str| format!("k;v\n{}x;{last}\n", format!("x;{first}\n").repeat(60_000));
    let (_folder, path) = table(&[("a.csv", text("1", "2.5").as_bytes())], "");
    assert_eq!(crate::read(&path, 1 << 20)["v"].data_type().to_string(), "Float64");
    for (first, last, advice) in [
        ("1", "2.5", "v:DOUBLE"),
        ("1", "1,200", "sample_rows"),
        ("1,5", "2.5", "sample_rows"),
        ("1/13/2027", "13/1/2027", "sample_rows"),
    ] {
        let (_folder, path) = table(&[("a.csv", text(first, last).as_bytes())], "#sample_rows=100");
        check_refused(&path, &["line 60002", last, advice]);
    }
}

#[test]
fn months_short_dates_and_padded_amounts_are_not_text() {
    for values in [
        "Jan-27|Feb-27",
        "5-Jan|6-Feb",
        "January 2027",
        "01/2027|12/2026",
        "5.1.27|15.11.27",
        "0012.50|0003.00",
    ] {
        check_doubtful(values, &[]);
    }
    for codes in ["1.2.10|1.2.3", "01.11|003.21", "2027-01|2027-02"] {
        check(codes, "", &format!("Utf8: {codes}"));
    }
    check("5.1.27", "#date_format=%d.%m.%y", "Date32: 2027-01-05");
    check("0012.50", "#types=v:DECIMAL(6,2)", "Decimal128(6, 2): 12.50");
}

#[test]
fn a_list_of_codes_is_not_taken_for_a_number() {
    let file = |rows: &str, options| table(&[("a.csv", format!("v,kg\n{rows}").as_bytes())], options);
    let lists = "\"101,102\",1.5\n\"101,102,103\",2.5\n";
    check_refused(&file(lists, "").1, &["numbers or lists"]);
    check_table(&file(lists, "#decimal=.").1, &["v Int64: 101102|101102103", "kg Float64: 1.5|2.5"]);
    check_table(
        &file("\"101,102\",1.5\n\"1,200\",2.5\n", "").1,
        &["v Int64: 101102|1200", "kg Float64: 1.5|2.5"],
    );
}
