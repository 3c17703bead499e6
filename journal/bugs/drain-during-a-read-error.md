# A drain during a read error took the last replica away

Bugs 222 and 223, found while checking the fix for [bug 220](passing-error-lost-a-table.md).

**How it showed.** The only holder of a file was drained while it could not read the file. It left at once, and the table stayed unreadable after the error had passed.

**Cause.** A drain does not wait for a file that every holder reports as missing. Holders report a read error, which may pass, as they do a corrupt replica.

**Fix** (222). A drain passes over such a file only if one of its holders is not draining. So the last holder stays, just as `cluster remove` refuses to remove it.

**Fix** (223). If another holder stayed, but had lost its replica for good, the last intact replica still left. Now a draining worker reports which of its missing replicas are lost:
they have failed a checksum, are too short, or were not in its folder when it started. Its drain passes over no other file. The report is `LostReplicas`, of [format version 11](../format-version-11.md).
A leader that has not heard it waits, so no order of messages is unsafe.

Leaving unreadable replicas out of the report of missing ones would have needed no format. But the leader would have counted them in `table list`, and as a source for repair.

**Tests.** `the_last_holders_of_an_unreadable_file_stay_until_it_has_been_copied` and `a_drain_waits_for_an_unreadable_replica_until_it_is_copied_or_proves_corrupt` in `crates/control/control/tests/scenarios/members.rs`, and the cases of both bugs in `tools/reproductions/saved.py`.

**Cost.** The drain of the last holder of a file that is really lost does not end until the table is dropped or replaced. Nor does that of a worker whose read error never passes, if no other holder can read the file.
A replica that was deleted under a running worker counts as such an error until the worker restarts. Until an upgrade from 0.2.0 is finalized, a drain also waits for a file whose every copy is corrupt.
