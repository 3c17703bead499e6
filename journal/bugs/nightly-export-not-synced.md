# The export of `examples/nightly.sh` could be lost in a power cut after exit code 0

Bug 51 of the audit of `bdc434ae`.

**How it showed.** After a power cut within seconds of the script's end, the day's folder was missing or held the outdated totals.

**Cause.** The script exports to a hidden folder and renames it, and did not sync the rename.

**Fix.** It syncs the marker, and then the renames before it removes the old totals. It also syncs the removal of an outdated marker, which
could otherwise come back and pass for a finished export.

**Test.** `the_nightly_export_survives_a_power_cut_after_the_script_has_succeeded` in `tools/reproductions/operations.py`, which needs a
loop device.

**Cost.** Up to five more fsyncs in each run.
