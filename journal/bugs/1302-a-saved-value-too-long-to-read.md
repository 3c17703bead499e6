# A value can be saved that the same workers cannot read

Bug 1302, found by an independent model tester of the operator's tools.

**How it showed.** Workers of 256 MiB saved a string of 9 MiB. Queries of that column then failed, and asked for more memory. Larger workers and `table get` return the value.

**Cause.** Nearly half of the scan's 15 MiB was its slab for reading ahead. The first guess, that the page and the copy of the value had to fit together, was wrong: the page is streamed.

**Fix.** In part. A scan that is refused memory for a value opens its row group again without the slab and with less read-ahead, as it did for a codec's window. Such workers now read 12 MiB, and not 13.

A longer value can still be saved from a dictionary, which can get memory beyond the scan's own. A refusal in the writer would fail saves that work, and the writer does not know which workers will read.
What is left to try is to count a table's longest values among its dictionaries when the job is planned.

**Test.** The last three cases in `tools/reproductions/long_values.py`. The very last is expected to fail.

**Cost.** The rest of that slice is read with less read-ahead.

## A second look

Workers of 256 MiB save a value of 16 or 28 MiB, and refuse an input with one of 40. Workers of 64 MiB save and read 5 MiB, and their task dies at 7.
Counting long values at planning would need a sample that finds them. Letting one value overdraw the scan's memory would cover these sizes, but would turn a clear refusal into tasks that are killed. Neither was built.
