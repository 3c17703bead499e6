# A replacement exited with 2 for causes that can pass

Bug 2728, found by an independent model tester of request records and late deliveries.

**How it showed.** With a request id, `--replace-partitions` exited with 2 if its table was not there yet, or if the probe of its file system met an I/O error. A retry then published.

**Cause.** Neither refusal was marked as one whose cause can go away.

**Fix.** Both are, unless the file system does not support the exchange at all. With a request id they exit with 4.

**Test.** `a_replacement_whose_table_is_missing_for_now_exits_with_4` in `tools/reproductions/late_deliveries.py`.
