# A large CSV file with `Total` in its last row fails its job

Bug 1284, found by an independent model tester of the last fixes.

**How it showed.** A task of a 1.4 GiB file computed for 35 s without a batch. 0.3.0 reads it.

**Cause.** Since the fix of bug 1248, one task parses the whole file, and reports no progress meanwhile.

**Fix.** The check takes one batch of rows for each step of the scan, so the task reports progress as it does for any batch. The last batch is held back until then.

**What failed.** With that alone, the case had not ended after 240 s, because each number was rewritten in two notations. Plain digits are now read once, and
the case takes 44 s. Both figures are of a lightly optimised build on a busy machine.

**Test.** `a_large_csv_whose_last_row_has_a_label_can_be_read` in `tools/reproductions/timed.py`.

**Cost.** One task still reads such a file a second time. For 252 MiB of fractions the job took 19 s in place of 1.4 s, so a very large file on many workers can
reach the default time limit. `totals=keep` avoids that.
