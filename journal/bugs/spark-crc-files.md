# The plug-in aggregated a damaged file that Spark refuses

Bug 330, found by comparing the plug-in with Spark alone.

**How it showed.** A bit was flipped in a local file that Spark had written with `parquet.page.write-checksum.enabled` off. Spark failed, or
skipped the file with `ignoreCorruptFiles`. The plug-in gave a wrong sum.

**Cause.** Spark verifies the `.crc` file that Hadoop writes beside a local file. Tidewater verifies only the checksums of pages.

**Fix.** The check of the footers makes the aggregation fall back if a file has a `.crc` file and its first page has no checksum. [Bug 334](spark-page-headers.md)
extends this to every page that is read, to the pages' headers and to Iceberg.

**Test.** `test_damage_that_spark_detects_is_not_aggregated` in `spark/tests/test_answers.py`.

**Cost.** Spark aggregates such files itself. For each local file the check makes one more lookup, and with a `.crc` file two more small reads.
