# A file that is replaced by one of the same size and time is not noticed

Found while checking the fixes for 0.2.1.

**How it showed.** A job read a file that had been replaced after it was listed, and succeeded.

**Cause.** A plan identifies a local file by its path, its size and its modification time.

**Fix.** In part. While it lists a table, the client hashes the first and the last 32 KiB of up to 1,024 of the files that its schema comes from. A scan that opens one
of them fails if its own hash differs. That covers all of a small file, and the end of a Parquet file's footer, with its sizes and bounds. Only content is compared, so
copies on several machines and skewed clocks do no harm.

The rest is open as bug 165: the middle of a large file, the other files of a large table, a file that is overwritten while a task has it open, and the files
of a lake table or of a list with `columns`. A request id still identifies its input by size and time. No metadata can close this. After `cp -p` over a file, and after a
`chmod` that changes nothing, `stat` shows the same: the inode, the birth time and the mode as before, and a later change time. So a check of the change
time would fail sound jobs, such as those beside a recursive `chown` or a backup by hard links, and one of the inode or the birth time would miss `cp -p`. All three also
differ between machines that each hold a copy. Only the whole content tells, and the client would have to read all of it before the job.

**Test.** `a_file_that_keeps_its_size_and_time_is_told_apart_by_its_content` in `crates/data/datasource/tests/formats/tables.rs`, and
`a_file_that_is_replaced_with_the_same_size_and_time_fails_the_job` in `tools/reproductions/input.py`. The case that follows it there is expected to fail.

**Cost.** The client reads up to 64 MiB more for each table, and a task up to 64 KiB more for each such file. A plan grows by 24 bytes for each. No format
changes: the digests are an entry of the plan's column mapping under a reserved name, which workers of 0.2.0 ignore.
