# A member of an enumeration gave a variable its name

Bug 2788. It was found by an independent model tester of the Spark dialect, during the work on 0.4.1.

**How it showed.** With a member of a `(str, Enum)` as `keep`, `DELETE … WHERE status <> '${keep}'` deleted every row.

**Cause.** It passed as a string, but Python formats it as `Status.OPEN`.

**Fix.** Members are unwrapped, in variables, names, paths and every other option.

**Test.** `test_a_member_of_an_enumeration_gives_its_value` in `python/tests/test_queries.py`.

**Cost.** None.
