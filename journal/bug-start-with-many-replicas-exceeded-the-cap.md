# As many table files as are allowed took a worker of 64 MiB to 78

Bug 109 of the audit of `bdc434ae`.

**How it showed.** A worker that held 66,000 table files took over 50 MiB after a restart, and the sample rollup then took it beyond its cap.

**Cause.** At a start, each replica was put in the queue of events, at several hundred bytes each, and was also listed with its path. The allocator
kept that memory afterwards.

**Fix.** The inventory goes straight to the control plane, and the worker returns the freed memory before it starts to serve.

**Test.** `a_worker_stays_within_its_cap_with_as_many_table_files_as_are_allowed` in `tools/reproductions/saved.py`.

**Cost.** None. The limit on files is unchanged, and so is the format.
