# Strings beside a folder's numbers lost their zeros

Bug 3101, found by an independent model tester of the fix of [bug 2842](2842-string-printed-from-a-files-type.md).

**How it showed.** `INSERT OVERWRITE zips SELECT z FROM zips UNION SELECT z FROM t` made `1234` of `01234`, if `z` came from folders such as `z=5678`. A query also did so beside a file's column under `LIMIT 0`.

**Cause.** Only the columns within text files had the doubt, and statements over Parquet alone were not traced. And a doubt is reported by its table's scan, which `LIMIT 0` removes.

**Fix.** A partition column whose type is inferred from its folders is refused for the same use, in any format. One that follows Spark's rules is not, since Spark converts the strings too. A table that is not scanned is checked when the statement is planned.

**Test.** `no_string_takes_the_type_that_a_folders_name_was_guessed_to_have` in `tools/reproductions/storing.py`.

**Cost.** A statement over a plain folder of Parquet with such a column is translated once more. That was not timed.
