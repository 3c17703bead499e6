# Thirty ordered aggregates ran out of memory

Bug 835, found by an independent model tester of values and functions.

**How it showed.** `first(c ORDER BY seen)` of 30 short strings killed each task on workers of 64 MiB.

**Cause.** Each call copies its order, which holds the values of all the calls, and the mapper made those copies for a whole batch at once.

**Fix.** The mapper encodes only as many rows at a time as keep their derived strings within 1 MiB.

**Test.** `the_first_values_of_thirty_columns_fit_in_a_task` in `tools/reproductions/limits.py`.

**Cost.** One look at the lengths of those arguments for each batch. A group's state still grows with the square of the number of calls.
