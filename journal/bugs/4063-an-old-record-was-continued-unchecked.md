# A replacement that 0.4.0 had left half done was finished over a correction

Bug 4063, found by an independent model tester of upgrades.

**How it showed.** A client of 0.4.0 was killed during its swaps, and another program corrected a day that was still to be swapped. The next writer of any day finished the swaps, and exited with 0.

**Cause.** That release's record does not name the old files, and writers took that for "unchanged". Only queries refused it.

**Fix.** Every partition that such a record has still to swap counts as changed. Comparing change times with the record's was rejected: a deleted partition has none, and a copied folder has new ones in any order.

**Test.** `a_replacement_that_0_4_0_left_half_done_is_not_continued_over_a_correction` in `tools/reproductions/late_deliveries.py`.

**Cost.** Such a folder is refused until that export is run with a new request id, or an old client finishes it, or its record is removed. A writer's error says so.
But a retry with `--cluster` gets the general refusal of a request that has begun to publish, and a query only says to run the export again. If 0.4.0 was killed before its first swap into an empty folder,
that looks like a folder that was emptied since. The record is then withdrawn, and the retry exits with 4.
