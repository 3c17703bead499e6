# A failed export could not be repeated on a busy cluster

Bug 117 of the audit of `bdc434ae`.

**How it showed.** An export with a request id failed, 260 other requests ran, and 20 s later the retry exited with 1 because the result was gone.

**Cause.** The leader released a result after 15 s if 256 newer ones were waiting, and every result with a request id waits, even after it was delivered.

**Fix.** Each result is kept for its 10 min. [The catalog's budget](full-catalog.md) limits them instead.

**Test.** `a_result_is_kept_for_its_ten_minutes_however_many_follow_it` in `crates/control/control/tests/scenarios/results.rs`.

**Cost.** Results take disk space and catalog memory for longer. If those of 10 min fill the catalog, jobs are refused with exit code 3 until some expire.
At a cap of 64 MiB that takes about 5,000 small results.
