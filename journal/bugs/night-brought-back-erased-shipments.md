# A repeated night brought back erased shipments

Bug 1029, found by an independent model tester of the clients.

**How it showed.** After one more upload for an old day, `night.sh` restored scans that a later night had erased.

**Cause.** Since the fix of bug 874, changed uploads are merged again as a whole. Only that day's erasures followed.

**Fix.** Each run erases the shipments of every file in `erasures/`.

**Test.** `a_night_that_runs_again_does_not_bring_back_erased_shipments` in `tools/reproductions/monitoring.py`.

**Cost.** The scans are visible between the merge and the next step. A night no longer fails if only its own erasures are missing.

**Also considered.** A filter in the merge would close that gap. But each new file would then change the merge's input, and so need a new request id.
