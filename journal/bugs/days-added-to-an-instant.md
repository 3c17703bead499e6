# Adding days to an instant failed or was an hour off when the clocks change

Bug 56 of the audit of `bdc434ae`.

**How it showed.** A result in the skipped or repeated hour failed with "Timestamp out of range", and made a RANGE frame run to the end of its
partition. `INTERVAL 1 DAY * 2` and a difference of dates were added as multiples of 24 hours.

**Cause.** Arrow gives up on a local time that is missing or ambiguous, and a duration did not record that it was made from days.

**Fix.** The evaluator adds an interval to an instant itself, and resolves such a time as Spark does. Outside UTC, a duration that comes from days has
a nominal type of its own, and its whole days are added as an interval. For a RANGE frame of days or months over instants in a named zone,
the bounds are computed by that same addition, and a window function of our own finds the frames and applies the original function to them.

**Test.** `dates` in `crates/programs/cli/tests/slt`.

**Cost.** Such a window holds each whole partition in memory. Plans have no new operation, so a worker of 0.2.0 runs them, and still fails on a skipped or repeated time. A
duration that was saved in a table is elapsed time.
