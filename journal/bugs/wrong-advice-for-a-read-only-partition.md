# A lack of rights was blamed on the file system

A lead of an independent model tester, which the fixing model then reproduced.

**How it showed.** A user who could not write to a partition was told that a reader could see it half replaced, and to write a Delta table.

**Cause.** Every failure of the trial rename but a full disk got the advice for a file system that cannot exchange folders.

**Fix.** A denied rename says which rights are needed.

**Test.** `a_lack_of_rights_is_not_blamed_on_the_file_system` in `crates/programs/client/src/output/partitions.rs`.

**Cost.** None.

**More of it.** Another tester got that advice from an attempt whose staged files a twin had taken over. It now says so, and the test is `staged_files_that_have_gone_are_not_blamed_on_the_file_system`.
A worker that finds no staging folder now also names its removal as a cause. We did not reproduce that tester's single sighting of it.
