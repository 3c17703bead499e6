# A file named `a.tsv.csv` was taken to be separated by tabs

Bug 422, found while checking the fixes for 0.2.1.

**How it showed.** Each line of such a file with commas was one field. With `header=false`, `column0` held the whole line.

**Cause.** The last two suffixes were searched for `tsv`, so that `a.tsv.gz` is found.

**Fix.** A name that ends in `.csv` has its delimiter detected.

**Test.** `only_the_last_format_in_a_name_makes_a_file_tab_separated` in `crates/data/datasource/tests/formats/csv_options.rs`.

**Cost.** None.
