# A join fails if its left key overflows and the right one could

Bug 2812. It was found by an independent model tester of storing, during the work on 0.5.

**How it showed.** `a.n + 1 = b.n + 1` fails if only `a` has the greatest BIGINT. 0.4.0 matched no row for it.

**Cause.** Two keys that both overflow may be equal, so one must fit. The planner chooses the left one, without knowing the values.

**Fix.** None: it is open. Failing only if both sides overflow needs a further pass over the other side. The clear failure is better than the missing rows that it replaced.

**Test.** `a_key_that_overflows_alone_matches_no_row` in `storing.py` is an expected failure.

**Cost.** None.
