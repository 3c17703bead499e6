# A report does not explain the work that a short pause has cost

Bug 3067, found by an independent model tester of the operator's tools, as what is left of 1920 and 2523.

**How it showed.** A follower was paused for 2 s. The report had 7 to 10 redone tasks and named no worker, and its stages' counts added up to one or two fewer.

**Cause.** A report has no field for a suspected worker. The difference in the counts has not been traced; fragments of split tasks may count only in the total.

**Not fixed.** No fix has been tried. Naming the worker needs a new field in the stored report.

**Test.** The last two cases in `tools/reproductions/slow_open_repair.py` show it.
