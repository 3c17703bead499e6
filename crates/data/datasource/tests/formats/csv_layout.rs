//! Lines of a CSV file that are not rows never count as rows, and rows are never taken for something else.

use tidewater_datasource::resolve_table;

use crate::csv::check_table;
use crate::csv_options::table;
use crate::{check_invalid, check_refused, read};

const CLEAN: &str = "depot,kg,n\nOslo,9,1\nBergen,25,2\n";

#[track_caller]
fn check_as_clean(bytes: impl AsRef<[u8]>, options: &str) {
    let clean = read(&table(&[("a.csv", CLEAN.as_bytes())], "").1, 1 << 20);
    for split_size in [1, 7, 1 << 20] {
        assert_eq!(read(&table(&[("a.csv", bytes.as_ref())], options).1, split_size), clean);
    }
}

#[track_caller]
fn check_needs(text: &str, option: &str) {
    check_refused(&table(&[("a.csv", text.as_bytes())], "").1, &[option]);
    check_as_clean(text, &format!("#{option}"));
}

#[test]
fn what_spreadsheets_and_cat_add_is_skipped() {
    check_as_clean(" \ndepot,kg,n\nOslo,9,1\n  \nBergen,25,2\n", "");
    check_as_clean("depot,kg,n\nOslo,9,1\ndepot,kg,n\n\u{FEFF}\"depot\",kg,n\nBergen,25,2\n", "");
    check_as_clean(format!("sep=:\r\n{}", CLEAN.replace(',', ":")), "");
    check_table(&table(&[("a.csv", b"n, s\n1, x\n2, \n")], "").1, &["n Int64: 1|2", "s Utf8: x|NULL"]);
    for to_bytes in [u16::to_le_bytes, u16::to_be_bytes] {
        let encode = |text: &str| Vec::from_iter(format!("\u{FEFF}{text}").encode_utf16().flat_map(to_bytes));
        check_as_clean(encode(&CLEAN.replace(',', "\t")), "");
        let long = format!("s,n\n{}", "ø😀,1\n".repeat(300_000));
        let read = |bytes: &[u8]| read(&table(&[("a.csv", bytes)], "").1, 1 << 20);
        assert!(read(&encode(&long)) == read(long.as_bytes()));
        check_refused(&table(&[("a.csv", &encode(CLEAN)[..41])], "").1, &["truncated"]);
    }
}

#[test]
fn a_title_or_a_total_needs_an_option() {
    check_needs(&format!("Scans of week 1,,\n{CLEAN}"), "skip=1");
    check_needs(&format!("Scans\r\n\r\n{}", CLEAN.replace(',', ";")), "skip=2");
    check_needs(&format!("Exported,2027-01-05\nRows,2\n,,\n{CLEAN}"), "skip=3");
    check_needs(&format!("where,weight,count\n{CLEAN}"), "skip=1");
    check_needs(&format!("{CLEAN}Total,34,3\n"), "totals=skip");
    check_needs(&format!("{CLEAN}Summe,34,3\n"), "totals=skip");
}

#[test]
fn a_total_after_the_sample_needs_an_option_too() {
    let rows = "Oslo,1\ntotal,1\nBergen,1\n".repeat(20);
    let file = |last: &str, options: &str| {
        table(&[("a.csv", format!("depot,kg\n{rows}{last}").as_bytes())], &format!("#sample_rows=3{options}"))
    };
    check_refused(&file("Total,60\n\n", "").1, &["line 62", "totals=skip"]);
    for split_size in [1, 7, 1 << 20] {
        assert!(crate::batches(&file("Total,60", "").1, split_size).is_err());
        assert!(crate::batches(&file("Total,60\nBodø,1", "").1, split_size).is_err());
        assert_eq!(read(&file("", "").1, split_size).num_rows(), 60);
        assert_eq!(read(&file("Total,60", "&totals=keep").1, split_size).num_rows(), 61);
        assert_eq!(read(&table(&[("a.csv", b"depot,kg\r\nTotal,1\r\n")], "").1, split_size).num_rows(), 1);
    }
}

#[test]
fn the_totals_of_groups_are_not_taken_for_rows() {
    for subtotal in ["Subtotal,9,1", "Subtotal Oslo,9,1", "Total,9,", "total,9,", "Total,9,1", "SUMME:,9,1"] {
        check_needs(&format!("depot,kg,n\nOslo,9,1\n{subtotal}\nBergen,25,2\n"), "totals=skip");
    }
    let files = [("a.csv", &b"depot,kg\nOslo,9\nOslo Total,9\nBergen,25\nBergen Total,25\n"[..])];
    check_refused(&table(&files, "").1, &["line 5", "totals=keep"]);
    check_refused(&table(&files, "#totals=skip").1, &["line 3", "WHERE"]);
    let names = [("a.csv", &b"name,kg\nTotal Logistics,9\nsum,1\nAcme,2\n"[..])];
    check_table(&table(&names, "").1, &["name Utf8: Total Logistics|sum|Acme", "kg Int64: 9|1|2"]);
}

#[test]
fn an_empty_row_may_be_a_row_of_nulls() {
    check_needs("depot,kg,n\nOslo,9,1\n,,\nBergen,25,2\n,,\n,,\n", "empty_rows=skip");
    let files = [("a.csv", &b"a,b\n1,\n,\n,2\n"[..])];
    check_refused(&table(&files, "").1, &["line 3", "empty_rows=keep"]);
    check_table(&table(&files, "#empty_rows=keep").1, &["a Int64: 1|NULL|NULL", "b Int64: NULL|NULL|2"]);
}

#[test]
fn stray_quotes_join_no_rows_of_tsv() {
    let files = [("a.tsv", &b"note\tn\n\"up\t1\n12\"\t2\n"[..])];
    check_refused(&table(&files, "").1, &["line 2", "quote="]);
    check_table(&table(&files, "#quote=").1, &["note Utf8: \"up|12\"", "n Int64: 1|2"]);
    check_table(&table(&files, "#quote=%22").1, &["note Utf8: up\t1\n12", "n Int64: 2"]);
    check_table(&table(&[("a.tsv", b"note\tn\n\"a\nb\"\t1\n")], "").1, &["note Utf8: a\nb", "n Int64: 1"]);
}

#[test]
fn text_above_text_is_a_header_only_if_something_shows_it() {
    for text in ["Oslo,red\nBergen,blue\n", "x,\ny,1\n", "N/A,-,x\n1,2,y\n", "x,none\ny,none\nz,1\nw,2\n"] {
        check_invalid(&table(&[("a.csv", text.as_bytes())], "").1, &["header=false"]);
    }
    let check =
        |files, options| resolve_table(table(files, options).1.to_str().unwrap()).unwrap().check_headers();
    assert_eq!(check(&[("a.csv", b"depot,kg\n"), ("b.csv", b"depot,kg\nOslo,9\n")], ""), Ok(()));
    assert_eq!(check(&[("a.csv", b"zip,city\n0150,Oslo\n")], ""), Ok(()));
    assert_eq!(check(&[("a.csv", b"depot,2026,2027\nOslo,1,2\n")], ""), Ok(()));
    assert_eq!(check(&[("a.csv", b"city,colour\nOslo,red\n")], "#types=city:VARCHAR"), Ok(()));
}

#[test]
fn a_subtotal_may_follow_the_key_of_its_group() {
    let file = |label: &str, options| {
        let text = format!("region,depot,n\nNorth,Alta,1\nNorth,Bodo,2\nNorth,{label},3\nSouth,Oslo,4\n");
        table(&[("a.csv", text.as_bytes())], options)
    };
    assert_eq!(read(&file("Subtotal", "#totals=skip").1, 7).num_rows(), 3);
    check_refused(&file("Subtotal", "").1, &["line 4", "totals="]);
    for label in ["Total", "North Total", "Subtotal North", "All"] {
        check_refused(&file(label, "").1, &["line 4", "totals=keep"]);
        check_refused(&file(label, "#totals=skip").1, &["line 4", "totals=keep"]);
    }
}

#[test]
fn a_labelled_row_is_data_if_its_label_is_ordinary_or_its_keys_are_filled_in() {
    for text in [
        "customer,kg\nAcme,4\nTotal Fitness,7\nAcme,5\nTotal Fitness,3\n",
        "customer,shipment\nAcme,1001\nAcme,1002\nTotal Fitness,1003\n",
        "customer,day,kg\nAcme,2027-01-01,4\nTotal Fitness,2027-01-01,7\n",
        "shipment,customer,route\n1001,Acme,4117\n1002,Total Fitness,4120\n",
        "shipment,group,fee\nS7,Men,250\nS3,Men,0\nS9,All,250\nS4,Men,0\n",
        "brand,sale_id,day\nTotal,71,2027-01-01\nEsso,35,2027-01-01\nTotal,52,2027-01-01\n",
    ] {
        for split_size in [7, 1 << 20] {
            let rows = read(&table(&[("a.csv", text.as_bytes())], "").1, split_size).num_rows();
            assert_eq!(rows, text.lines().count() - 1, "{text}");
        }
    }
    for text in [
        "line,depot,kg\n1,Oslo,10\n2,Alta,20\n3,Total,30\n",
        "sale,brand,kg\n11,Esso,10\n12,Total,25\n,Total,35\n",
        "depot,day,kg\nOslo,2027-01-01,9\nOslo Total,2027-01-01,9\nAlta,2027-01-01,5\nAlta Total,2027-01-01,5\n",
    ] {
        check_refused(&table(&[("a.csv", text.as_bytes())], "").1, &["totals=keep"]);
    }
}
