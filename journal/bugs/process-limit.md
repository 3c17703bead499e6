# A worker panicked at its limit on processes

Bug 170, found while checking the fixes for 0.2.1.

**How it showed.** A worker whose cgroup allowed no more processes aborted when it next read or wrote a file.

**Cause.** Tokio's blocking pool panics if it has no thread and cannot start one. Its threads exited after 10 s without work.

**Fix.** Each pool starts a thread with the worker, and idle threads never exit. At the limit, work waits for those. A task whose executor
cannot start already failed as a fault of its worker. A worker that cannot start even its first threads still ends at once.

**Test.** `a_worker_survives_its_limit_on_processes` in `tools/reproductions/operations.py`.

**Cost.** An idle worker has two more threads, and keeps those that it has needed: up to eight for each slot, and four for host names.
