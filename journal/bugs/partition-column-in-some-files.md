# One file that held a Hive partition column made it NULL in all the others

Bug 19 of the audit of `bdc434ae`.

**How it showed.** After one day was backfilled by a writer that keeps the partition column in its files, that column was NULL for every
other day.

**Cause.** The client dropped a partition column for the whole table as soon as one file had a column of that name.

**Fix.** The scan decides for each file, and in JSON for each line: one that lacks the column takes its folder's value, in the table's type
for the column. The others keep their own values, so no file is pruned by its folder. Plans are unchanged.

**Test.** `a_folder_gives_its_value_to_a_file_that_lacks_the_column` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** In such a table the start of each Parquet footer is read twice, and a folder's value that is not of the files' type fails the
query. The fix is in the workers, so it holds once a job runs on this release.

If the files have only NULLs in the column, it has the type of its folders. At first it stayed text in CSV and JSON, so that 9 sorted after 10.
`a_column_with_no_values_in_text_files_has_the_type_of_its_folders` tests that.
