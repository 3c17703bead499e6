# A retry undid a correction that had kept its file

Bug 3164, found by an independent model tester of the latest fixes.

**How it showed.** A replacement without a cluster was killed between its swaps, and its staging folder was removed. Another program added a file to a swapped partition, or rewrote its file. The retry replaced that partition again.

**Cause.** [The fix of bug 2720](2720-replacement-finished-over-a-correction.md) looked only at partitions that lacked a new file's name. But a retry whose staged files are lost writes all of them.

**Fix.** If any partition is left, each swapped one must hold exactly its files, by their checksums. Otherwise the retry exits with 4.

**Test.** `a_retry_whose_staged_files_are_gone_spares_a_correction_beside_its_own_file` in `tools/reproductions/late_deliveries.py`.

**Cost.** Such a retry reads the swapped files. A file that it may not read counts as unchanged.
