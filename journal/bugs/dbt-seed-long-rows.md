# A seed with long rows was refused

Bug 990, found by an independent model tester of the clients.

**How it showed.** Rows of over about 500 bytes failed with "the query is longer than 262144 bytes".

**Cause.** Each INSERT had 500 rows, whatever their size.

**Fix.** An INSERT also ends at 128 KiB. A single row must still fit a statement.

**Test.** `a_dbt_seed_may_have_long_rows_and_a_dot_in_its_alias` in `tools/reproductions/connectors.py`.

**Cost.** None.
