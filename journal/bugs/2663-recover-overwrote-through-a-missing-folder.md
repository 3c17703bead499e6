# `recover` overwrote files through a folder that did not exist

Bug 2663, found by an independent model tester of the operator's tools.

**How it showed.** `--output new/../mine` exited with 0, and replaced the operator's `definitions.sql`.

**Cause.** The path led nowhere when it was checked, and to the full folder once `new` had been created.

**Fix.** A path is refused unless everything before its last `..` exists.

**Test.** `recover_refuses_a_full_folder_however_its_path_is_written` in `tools/reproductions/rescues.py`.

**Cost.** None.
