# A seed's times lost their nanoseconds

Bug 1034, found by an independent model tester of the clients.

**How it showed.** An ISO time with nine digits was stored with six.

**Cause.** dbt parses it into Python's `datetime`.

**Fix.** The adapter checks the file's text against the inferred type, and refuses such a time.

**Test.** `a_seed_does_not_lose_nanoseconds` in `tools/reproductions/connectors.py`.

**Cost.** Such a column needs `column_types`.
