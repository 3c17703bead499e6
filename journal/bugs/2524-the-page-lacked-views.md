# The page lacked views and remembered tables

Bug 2524, found by an independent model tester of the page.

**How it showed.** `information_schema` had names that the page did not, and its `job dismiss` command failed without `TIDEWATER_CLUSTER`.

**Cause.** It polled only the tables that have rows, and did not know how its cluster is named.

**Fix.** It polls the definitions with the tables, and the command has the gateway's own `--cluster`.

**Test.** `the_page_lists_views_and_remembered_tables_and_a_command_that_runs` in `tools/reproductions/page.py`.

**Cost.** One more call every 10 s, whose reply has the texts of all views.
