# A REST catalog could be asked for another table than the one that was named

Bug 423, found while checking the fixes for 0.2.1.

**How it showed.** The table `db.t?old` gave the rows of `db.t`, with exit code 0. A `#`, `%`, `+`, `/` or backslash in a name had another meaning in the URL too.

**Cause.** The library puts a namespace and a name into its URL as they are.

**Fix.** Each is percent-encoded first.

**Test.** `a_rest_catalog_is_asked_for_the_exact_name` in `crates/programs/cli/tests/storage/lake_cases.py`.

**Cost.** A name that its user had percent-encoded must now be given as it is.
