# One client's clean-up made a client on another machine publish part of its result

Bug 50 of the audit of `bdc434ae`.

**How it showed.** On a shared file system, a client stalled for a minute before its last rename. Another began to delete its staging folder, and the
first published what was left, with exit code 0.

**Cause.** A lock on a folder is seen only by the machine that took it, a live client did not refresh the time of its folder, and the files were
deleted in place.

**Fix.** The clean-up renames the gathered output before it deletes anything in it, and the owner never creates that folder twice. So a stalled owner
publishes all of its files or fails. A live client refreshes the time every 10 s.

**Test.** `a_clients_clean_up_spares_a_live_export_from_another_machine` in `tools/reproductions/output.py`.

**Cost.** One thread for each export to a folder. A client of 0.2.0 still deletes in place.
