# `sum`, `avg` and `median` refused durations

Bug 685, found by an independent model tester of values and functions.

**How it showed.** `avg(ended - began)` was refused.

**Cause.** They take only numbers.

**Fix.** They aggregate the microseconds, and make a duration of the result.

**Test.** `the_average_of_elapsed_times_is_computed` in `tools/reproductions`.

**Cost.** With OVER they still need `epoch`, as the manual now says.
