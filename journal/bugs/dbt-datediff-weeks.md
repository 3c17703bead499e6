# `dbt.datediff` counted whole weeks for 'weeks'

Bug 988, found by an independent model tester of the clients.

**How it showed.** From a Sunday to the next day it gave 0, and 1 for 'week'.

**Cause.** The macro knew one spelling of the unit, and the SQL function also takes the plural.

**Fix.** The macro strips the plural as the function does.

**Test.** `dbts_datediff_counts_weeks_under_any_spelling` in `tools/reproductions/connectors.py`.

**Cost.** None.
