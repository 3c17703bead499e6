# A tiny statement ignored its time limit

Bug 1186, found by an independent model tester of recorded histories.

**How it showed.** A sum over `range(100000000000)` with `--time-limit 2s` still ran after 20 s. With `--time-limit 6h` it would fail after five minutes, as "planning timed out".

**Cause.** A statement that reads no table runs in the planner process, which knew only the planning timeout.

**Fix.** Once such a statement is bound, its time limit replaces that timeout.

**Test.** `the_time_limit_ends_a_query_over_a_long_series` in `tools/reproductions/limits.py`.

**Cost.** None. The series still runs on one core of the client.
