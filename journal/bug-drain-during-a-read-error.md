# A drain during a read error took the last replica away

Bugs 222 and 223, found while checking the fix for [bug 220](bug-passing-error-lost-a-table.md).

**How it showed.** The only holder of a file was drained while it could not read the file. It left at once, and the table stayed unreadable after the error had passed.

**Cause.** A drain does not wait for a file that every holder reports as missing. Holders report a read error, which may pass, as they do a corrupt replica.

**Fix** (222). A drain passes over such a file only if one of its holders is not draining. So the last holder stays, just as `cluster remove` refuses to remove it.

**Still open** (223). If another holder stays, but has lost its replica for good, the last intact replica still leaves. It remains in the drained worker's folder, but is deleted if that folder joins again while two listed holders are up.
Waiting for every such file would make the drain of any holder of a corrupt file endless. To wait only for errors that may pass, the leader needs a report that tells them from corruption, which is a change of the protocol.

**Tests.** `the_last_holders_of_an_unreadable_file_stay_until_it_has_been_copied` in `crates/control/control/tests/scenarios/members.rs`, and the cases of both bugs in `tools/reproductions/saved.py`.

**Cost.** The drain of the last holder of a file that is really lost does not end until the table is dropped or replaced.
