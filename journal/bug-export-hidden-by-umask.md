# The workers' umask made an export unreadable

Found while checking the fixes for 0.2.1.

**How it showed.** Workers with umask 077 wrote files of mode 600, which the user who had asked for them could not read.

**Cause.** A staged file got its mode from the worker's umask alone.

**Fix.** A staged file also gets the read permissions of the client's staging folder, and its group if the worker is a member.

**Test.** `the_umask_of_the_workers_does_not_hide_an_export` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** The workers' umask no longer keeps an output private. The client's does.
