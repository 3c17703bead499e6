# Python's None became the text of a variable

Bug 2636. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** With `variables={"cutoff": None}`, `DELETE … WHERE day < '${cutoff}'` deleted every row.

**Cause.** Any object was formatted as text.

**Fix.** None means that the variable has no value, which is an error where it is used.

**Test.** `python/tests/test_queries.py`.

**Cost.** None.
