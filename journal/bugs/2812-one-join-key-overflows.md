# A join failed if its left key overflowed and the right one could

Bug 2812. It was found by an independent model tester of storing, during the work on 0.4.1.

**How it showed.** `a.n + 1 = b.n + 1` failed if only `a` had the greatest BIGINT. 0.4.0 matched no row for it.

**Cause.** Two keys that both overflow may be equal, so one had to fit. The planner chose the left one, without knowing the values.

**Fix.** If both keys can overflow, both are computed as DECIMAL(38,0), which holds any sum or product of two BIGINTs. So the join is exact and cannot fail. We had thought only of failing if both sides overflow,
which needs a further pass over the other side.

**Test.** `a_key_that_overflows_alone_matches_no_row` in `storing.py`, and the last cases of `join_guards.slt`. One of those had expected the failure, and now expects the three pairs.

**Cost.** Such a join has keys of 16 bytes, and no longer reads a side twice. It was not timed.
