# A refusal for lack of disk exited with 4 once the log was long

Bug 2607, found by an independent model tester of the core.

**How it showed.** After about 2,000 statements, a job that did not fit the disks had an "unknown outcome", and no retry settled it.

**Cause.** A refusal that follows a redirect is in doubt if the log has grown by 4,096 entries since. The client never noted the log's length, and so measured from zero.

**Fix.** It notes the length whenever it lists the members.

**Test.** `a_client_notes_how_long_the_log_is` in `crates/programs/client/src/leader.rs`.
