# A new client cannot finish a replacement that a client of 0.4.0 began

Bug 2722, found by an independent model tester of request records and late deliveries.

**How it showed.** The retry exited with 1 although nothing had touched the output, and its message blamed a missing `--output`. The guide to upgrades said that such ids stay open.

**Cause.** A client of 0.4.0 records no baseline.

**Not fixed.** Without a baseline only labels and file times are left, which [lost rows](../late-deliveries.md). So the refusal stays. The message names the release, and the guide says
to let those requests finish first. `tools/reproductions/late_deliveries.py` runs both releases' clients.

**Why no safe retry exists.** The output may have been rolled back by hand between the two attempts, to a copy with the same names, receipts and times. The retry then sees what it
sees if nothing has happened, but for inode numbers, and no client has recorded those. It must not write in the first history, so it cannot in the second.

What is left has an expected failure in `tools/reproductions/retry_limits.py`.
