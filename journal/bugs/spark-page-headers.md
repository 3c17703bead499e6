# The plug-in aggregated a page whose header was damaged

Bug 334, found by trying to break the fix of [bug 330](spark-crc-files.md).

**How it showed.** One byte was changed in a local file that Spark had written with its defaults, so that a page of plain numbers claimed
the encoding BYTE_STREAM_SPLIT. Spark failed. The plug-in gave 9195712558988079953 as the largest of the numbers below 50,000. Delta and Iceberg tables gave wrong answers too.

**Cause.** A page's checksum does not cover its header. Only Hadoop's `.crc` file does, which Tidewater does not read.

**Fix.** If a file has a `.crc` file, the check of the footers reads each page header of the job's columns through Hadoop, and skips the pages.
The aggregation falls back if a header is damaged or has no checksum of its page. This now holds for Iceberg's files too.
Damage that changes nothing that Tidewater reads may still go unnoticed where Spark fails.

**Test.** `test_a_damaged_page_header_that_spark_detects_is_not_aggregated`, in `spark/tests/test_answers.py` and `test_table_formats.py`.

**Cost.** Before a job, a small read for each page of its columns, in files that have a `.crc` file. Files in S3 and Tidewater's own have none.
