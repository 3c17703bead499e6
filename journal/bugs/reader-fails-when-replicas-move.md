# A reader with a lease failed when the replicas moved

Bug 120 of the audit of `bdc434ae`.

**How it showed.** A slow reader failed with "no replica could be read" once the first holders of a file had been drained, although the file always
had all its replicas.

**Cause.** A snapshot kept the holders that it was given when it opened the table.

**Fix.** When no known holder serves a file, the client asks the other live workers for it by its id, and remembers the one that has it. Files never
change, so any replica will do. Asking the leader would need a new request, because a table that has been replaced cannot be opened again.

**Test.** `a_reader_follows_the_replicas_of_a_replaced_table_to_other_workers` in `crates/programs/cli/tests/durability/transfers.rs`.

**Cost.** A read of a file that has lost all its known holders sends up to one small request to each worker. If no worker has the file and one is
silent, the failure comes when that one is declared dead, or after 15 s.
