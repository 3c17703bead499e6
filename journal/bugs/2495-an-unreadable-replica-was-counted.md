# A replica that could not be read was counted

Bug 2495, found by an independent model tester of saved tables.

**How it showed.** A disk failed every read, and took every write. Its worker fetched each replica again for ever, and `table list` kept saying 3.

**Cause.** A corrupt replica is reported to the leader only if its fetch fails, and a fetch did not read back what it had written.

**Fix.** A fetch that replaces a replica reads the new one through, and fails if it cannot. Repair then makes it elsewhere.

**Test.** `a_disk_that_cannot_read_what_it_writes_stops_counting_as_a_holder` in `tools/reproductions/bad_disks.py`.

**Cost.** One more read of each replica that replaces a damaged one.
