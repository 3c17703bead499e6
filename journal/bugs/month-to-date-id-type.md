# The month-to-date script failed once its ids became text

Bug 1025, found by an independent model tester of release 0.3.0, as a lead.

**How it showed.** Every later run failed.

**Cause.** The dictionary of ids kept the old type.

**Fix.** The types of the key and the id are part of the state folder's name.

**Test.** `the_month_to_date_script_follows_a_change_of_its_ids_type` in `tools/reproductions/monitoring.py`.

**Cost.** One DESCRIBE for each run. A change of type reads all days again.
