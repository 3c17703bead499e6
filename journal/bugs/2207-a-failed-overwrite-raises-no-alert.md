# A failed overwrite raised no alert

Bug 2207, found by an independent model tester of the operator's tools.

**How it showed.** An `INSERT OVERWRITE` of a plain folder met a bad value. The page said that all was well, and the failure was listed twice.

**Cause.** The statement's record had no destination, and the command recorded the failure again as its own.

**Fix.** The statement has one record, which names the folder or the partition that it writes. [One publisher](../one-publisher.md) has the design.

**Test.** `an_overwrite_that_is_refused_at_its_swap_is_one_failure_of_its_folder` in `tools/reproductions/overwrites.py`.
