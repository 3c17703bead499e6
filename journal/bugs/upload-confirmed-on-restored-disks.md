# An upload was confirmed with no replica of a file

Bug 798, found by an independent model tester of membership.

**How it showed.** The holders were restored from backups one by one during a `table put`, which exited with 0.

**Cause.** The last check asked only whether two holders were alive, and counted as answered for a new process.

**Fix.** The check names the files of each holder, and is repeated in each new session. If too few have a file, the upload is
abandoned, and the client stores it again.

**Test.** `an_upload_is_saved_only_if_two_holders_still_have_each_file` in `crates/control/control/tests/scenarios/tables.rs`, and
the case in `tools/reproductions/old_disks.py`.

**Cost.** Two messages of format 13, with one file id for each replica, and no further round trip. A holder that still runs 0.3.0
is only asked whether it is alive.

**Rejected.** `FetchFile` needs no new format, but would read every replica of every save again.
