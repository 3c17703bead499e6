# Outside UTC, a replacement erased the partition of another hour

Bug 688, found by an independent model tester who followed the manual as a user.

**How it showed.** In Oslo, a folder was written with local times and corrected with instants. The rows of 10:00 replaced those of 09:00.

**Cause.** Names without an offset were taken for the instants in UTC that release 0.2.0 wrote. The reverse was wrong too: a local time was compared
with names in UTC without being converted.

**Fix.** `Partitions::conform_time` compares each partition column with the folder's names. A local time becomes an instant in the statement's zone if
the folder has instants. Outside UTC, instants are refused for a folder whose names have no offset, and dates for one whose names have.

**Test.** `a_replacement_outside_utc_replaces_the_partition_of_its_own_hour` in `tools/reproductions`.
`a_local_time_replaces_the_partition_of_its_own_instant` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** A folder of instants from 0.2.0 can now have its partitions replaced only in UTC, in which it had to be read already.
`the_name_of_an_instant_has_an_offset_unless_the_folder_has_none` required the old guess, and now requires the refusal in Tokyo and the same names in
UTC.

**What did not work.** Converting the instants to local times was rejected. Nothing in a folder tells local times from the names of 0.2.0, so that
would move the same loss to those folders.
