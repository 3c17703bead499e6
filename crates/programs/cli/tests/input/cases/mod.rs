//! Inputs that only Python's libraries can write. Each script here has many cases.

use crate::common::check_cases;

#[test]
fn unusual_files_are_read_right_or_refused() {
    check_cases("input/cases/files.py", &[]);
}

#[test]
fn unusual_delta_tables_are_read_right_or_refused() {
    check_cases("input/cases/delta.py", &[]);
}

#[test]
fn unusual_iceberg_tables_are_read_right_or_refused() {
    check_cases("input/cases/iceberg.py", &[]);
}

#[test]
fn unusual_objects_and_replies_of_s3_are_read_right_or_refused() {
    check_cases("input/cases/s3.py", &[]);
}
