# TRUNCATE deleted the partition next to its value

Bug 2297, found by an independent model tester of plans and changes.

**How it showed.** `TRUNCATE t PARTITION (week = 7 / 2)` deleted week 3.

**Cause.** The value was cast as an overwrite casts it, which stores it too.

**Fix.** TRUNCATE refuses a value that the cast cuts or rounds: a number, a string for a decimal, or a time of day for a date. Deleting nothing, as DELETE does,
would hide the mistake. A number for a FLOAT still means the nearest one.

**Test.** `crates/programs/cli/tests/slt/storing.slt`.

**Cost.** None.
