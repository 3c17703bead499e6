# Large rows that came together made a Flight message that clients refused

Bug 132 of the audit of `bdc434ae`.

**How it showed.** A result whose first 30 rows had 0.9 MB each was sent with a message of 27 MB, and ADBC failed on every try.

**Cause.** Arrow's encoder divides a batch by its number of rows, as if all were equally large.

**Fix.** A batch is first halved until each slice has at most 2 MiB, or is one row.

**Test.** `large_rows_that_come_together_are_sent_in_small_messages` in `crates/programs/gateway/src/flight/mod.rs`.

**Cost.** A large batch is sent in more messages.
