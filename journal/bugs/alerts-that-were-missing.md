# Two kinds of failed write had no alert

Bug 886, found by an independent model tester of release 0.3.0.

**How it showed.** A Flight SQL write that failed in planning was not on the page, and a 65th alert evicted the oldest.

**Cause.** Drivers prepare first, and preparing recorded nothing. The list of alerts is bounded.

**Fix.** A write that fails while it is prepared is recorded. Beyond the limit, the oldest alerts merge into one that names them, and stays until it is dismissed.

**Test.** `the_page_describes_changes_to_every_kind_of_table` in `tools/reproductions/page.py`. `alerts_beyond_the_limit_are_not_forgotten` in `tools/reproductions/monitoring.py`.

**Cost.** The merged alert needs format 13, and keeps 512 bytes of names.
