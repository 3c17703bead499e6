# A file that is replaced by one of the same size and time is not noticed

Bug 165, found while checking the fixes for 0.2.1.

**How it showed.** A job read a file that had been replaced after it was listed, and succeeded.

**Cause.** A plan identifies a local file by its path, its size and its modification time.

Release 0.3 replaced what follows by [the inode and the change time](../file-stamps.md).

**Fix.** In part. While it lists a table, the client hashes the first and the last 32 KiB of up to 1,024 of the files that its schema comes from. A scan that opens one
of them fails if its own hash differs. That covers all of a small file, and the end of a Parquet file's footer, with its sizes and bounds. Only content is compared, so
copies on several machines and skewed clocks do no harm.

At first each scan carried the digests of its whole table, so a union of 90 partitions made a plan too large for a worker of 64 MiB. A scan now has only those of
the files that pruning has left, and a job has up to 10,000.

The rest is open as bug 165: the middle of a large file, the files that get no digest, a file that is overwritten while a task has it open, and the files
of a lake table or of a list with `columns`. A request id still identifies its input by size and time.

No check is exact without reading all of the input twice. Take a byte that the client has not read, and two histories after the listing. In one, that byte is
overwritten and the modification time is put back. In the other, `chmod` sets the mode that the file already has. `stat` shows the same in both: a later change time,
and all else as before. The byte's old value is recorded nowhere, so a worker cannot tell them apart. Yet the first job must fail, and the second must not. That
leaves two fixes, and each is worse than the bug:

- Fail both, by the change time. That fails sound jobs beside a recursive `chown`, a backup by hard links or a tool that sets extended attributes. It also fails every job
  whose machines each hold a copy, since copies differ in their change times and inodes, unless it compares the clocks of two machines.
- Have the client hash every byte before the job. One machine would then read all of an input that takes a cluster to read, and tasks could skip no column or row group.

**Test.** `a_file_that_keeps_its_size_and_time_is_told_apart_by_its_content` in `crates/data/datasource/tests/formats/tables.rs`, and
`a_file_that_is_replaced_with_the_same_size_and_time_fails_the_job` in `tools/reproductions/input.py`. The case that follows it there is expected to fail. The size of a plan is tested by
`the_digests_of_files_leave_room_for_a_union_of_many_scans` in `crates/programs/cli/tests/input/many_files.rs`, and in `crates/programs/client/src/long_lists.rs`.

**Cost.** The client reads up to 64 MiB more for each table, and a task up to 64 KiB more for each such file. A plan grows by 24 bytes for each. No format
changes: the digests are an entry of the plan's column mapping under a reserved name, which workers of 0.2.0 ignore.
