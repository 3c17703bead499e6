# A replacement discarded its own intent record, and exited with 0

Bug 687, found by an independent model tester of the operator's tools.

**How it showed.** One failed `fsync` during `--replace-partitions` into a folder without partitions left the folder empty, with exit code 0.

**Cause.** After the error the client finished its record as any later client would. That begins by discarding the record of a folder that has been
emptied, and a folder that never had partitions looks the same. A missing record then counted as a finished one.

**Fix.** A client that has held the lock since its commit resumes the record without that step, and succeeds only if its finished receipt is there.

**Test.** `a_replacement_that_exits_with_0_has_written_its_rows` in `tools/reproductions`.

**Cost.** One more listing, after an error.
