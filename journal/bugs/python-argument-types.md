# Python misread some arguments, or raised other exceptions than its own for them

Bug 444.

**How it showed.** `output=b"o"` wrote to the folder `111`. A table named `a=b` became the table `a`. A list of paths for a table or a cluster raised
`TypeError`, and a query that was not a string `AttributeError`.

**Cause.** The arguments were turned into flags without a check.

**Fix.** Each is an `InvalidQueryError`, except that a cluster's list may hold a path.

**Test.** `test_an_argument_of_the_wrong_type_is_an_invalid_query` in `python/tests/test_queries.py`.

**Cost.** None.
