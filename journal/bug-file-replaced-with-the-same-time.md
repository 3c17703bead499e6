# A file that is replaced by one of the same size and time is not noticed

Found while checking the fixes for 0.2.1.

**How it showed.** A job read a file that had been replaced after it was listed, and succeeded.

**Cause.** A plan identifies a local file by its path, its size and its modification time.

**Fix.** None, so this is open as bug 165. These were considered. The inode number and the change time differ between machines that each hold a copy
of the input, and the change time also moves with `chmod` or a new hard link, so both would fail sound jobs. Either needs a new field in the plan. A
checksum would make the client read all of the input. An object in S3 has an ETag, and is not affected.

**Test.** `a_file_that_is_replaced_with_the_same_size_and_time_fails_the_job` in `tools/reproductions/input.py`, which is expected to fail.

**Cost.** None.
