# The client computed the select list before WHERE

Bug 252. 0.2.0 has it too. It fails a statement, and never changes an answer.

**How it showed.** When it ran in the client, `SELECT ok, x / y FROM g WHERE ok = 1` failed with "Divide by zero" for a row that WHERE drops.
So did a cast, and the same select list over HAVING, a filtered window or a join without an equality.

**Cause.** DataFusion's physical rule `ProjectionPushdown` moves a projection below a filter if it has fewer columns than its input, and keeps all that the filter reads.

**Fix.** The client runs without that rule, as it does without the others that evaluate an expression early.
The logical optimizer still drops the columns that nothing reads.

**Test.** `guards` in `crates/programs/cli/tests/slt`.

**Cost.** A filter or a join now also copies the columns that only its condition reads, one batch at a time. Nine joins, windows and sorts over 700,000 rows with four strings
of 64 bytes were run with eight values of `--planning-memory`, from 128 to 768 MiB. Each fitted in the same ones as before. The largest slowdown was from 0.27 s to 0.35 s,
for a join of two inputs that are filtered by those strings. That is the best of three runs on a busy machine, where other statements became as much faster.
