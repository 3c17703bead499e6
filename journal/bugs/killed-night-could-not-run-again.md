# A killed night could not run again after a late file

Bug 1129, found by an independent model tester of the clients and connectors.

**How it showed.** Every run of `examples/nightly.sh` exited with 4. The fix of 709 caused it.

**Cause.** The script took exit 4 of `job wait` for a job that had not ended. It now also means that the job's export is unconfirmed.

**Fix.** The script asks for the job's own state.

**Test.** `a_killed_night_can_be_rerun_after_a_late_file` in `tools/reproductions/restarts.py`.

**Cost.** Copies of the script from 0.3.0 need the same change.
