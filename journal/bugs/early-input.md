# Bugs in reading input

| Found by | What happened | Cause | Test |
|---|---|---|---|
| 40 columns of zstd from DuckDB, on real workers | The 32nd column was refused for lack of memory | The first columns' pages, which could have gone to disk, had taken what the later ones needed to decompress. Windows are now reserved first, and a quarter of the memory is kept from anything that can spill | `the_pages_of_the_first_columns_leave_room_for_those_of_the_last`, `many_columns_may_each_have_a_full_dictionary` |
| Files from Spark 4.3 with `compression=lz4` | A sound file was called corrupt | Hadoop cuts a large frame into several blocks. The `parquet` crate and pyarrow never write one, so the tests had not met it | `a_hadoop_frame_may_hold_several_blocks` |
| Workers that could not reach S3 for six minutes | Every worker in turn was benched, which throws its runs away | A failed read of S3 counted as trouble on the worker's own machine. It is now an error of its own, which blames nobody | `an_outage_is_not_held_against_the_workers` |
| PySpark, reading a result | It refused the file | Some functions gave timestamps in nanoseconds, though nothing in the query had any | `spark_gets_its_own_answers_and_types_back` |
| Reading the code, while adding S3 | A glob such as `out/*` took in Spark's `_temporary`, whose rows may never count | Only names below a match were checked for being hidden, and not the match itself | `finds_the_data_files_of_a_folder_or_a_glob` |
| `--table a=day1 --table a=day2` | Only the first path was read. `TOTALS` also picked either of the cluster tables `Totals` and `totals` | The lookup took the first match. Both cases are now refused | `a_table_name_means_exactly_one_table` |
| Reading the code for ambiguous names | With the header `a,a,a_1`, the name `a_1` meant the second `a` | Generated names were assigned before later real names were seen | `a_generated_column_name_never_takes_a_real_one` |
| The same | A Parquet file could have two columns of one name, of which a scan finds only the first. `day=1` and `Day=2` made two half-NULL columns | Names were never checked for collisions | `ambiguous_column_names_are_refused` |
| Reading the CSV parser | `"5" disk` became `5 disk`, and quotes escaped with a backslash were garbled | `csv-core` accepts any input. Text after a closing quote is now an error | `text_after_a_closing_quote_is_an_error` |
| Comparing the S3 listing with the local one | An empty `.parquet` object was skipped, though it is a truncated file | Every empty object was taken for a folder marker | `an_object_that_may_hold_rows_is_never_skipped_or_misread` |
| Reading the code | A short read, which network and FUSE file systems may give, failed the task with "the file ends too soon" | Any read that ended within a page was taken for the end of the file | `a_short_read_is_not_the_end_of_the_file` |
| Reading the code | A truncated Parquet page could give zeros for its missing values | A short group of packed bits was padded, and the padding was decoded | `a_group_that_is_cut_short_gives_only_the_numbers_that_are_there` |
| Reading the code | Pages after a row group's last row were ignored | Nothing checked that the chunk had ended | `a_chunk_with_more_pages_than_its_row_group_has_rows_is_refused` |

## A changed fixture, reviewed

`sources.rs` now writes plain files, since the result writer packs its counting numbers into almost nothing. No assertion
changed. With the old fixture two tests fail, and neither for a bug. One file is read whole before it can be changed.
The other has two row groups, and a sample can begin only at one. So a saved table that packs very well is sampled in
few places, which can cost a good plan but not a right answer.

## Wrong answers that the second audit found

| What happened | Cause | Test |
|---|---|---|
| One flipped bit in input staged from S3, or in a spilled dictionary, changed a sum | Neither file had checksums. A search for other files that are read back found the one that an upload rewrites, which had none either, and sort spills, whose checksums did not tell one file from another | `storage::scratch` |
| `max` over Spark's decimals in CSV compared text | `0E-15` ruled out DECIMAL, and the long values ruled out DOUBLE. The same silent fallback hid in numerals of 39 digits, and in a column whose first 40,000 rows are NULL | `csv_numerals_are_numbers_and_explain_shows_their_types` |
| Dates before 1582 from Spark's `LEGACY` mode were up to ten days off | The footer's mark was never read | `spark_gets_its_own_answers_and_types_back` |

A spilled dictionary is read a few bytes at a time, so its file has a checksum in every 512 bytes. Staged input is read in
aligned pages by direct I/O, so its checksums stay in memory, at 8 bytes a page. The first version of the test failed in an
unexpected place: the client samples through the same code, and had nobody to retry for it. It now tries twice.

For a CSV column that starts with NULLs, three options were reasoned about and only the last was built. A refusal at the
first value would break sparse text columns that work today. Reading on for a fixed number of bytes leaves the same bug
further down the file. Reading to the end is always right, and is done only for the columns that the query uses, because
an empty last column is common.

Spark rebases timestamps with a table for each time zone. We do not carry those tables, so timestamps before 1900 are
rebased only for UTC, and are otherwise refused.
