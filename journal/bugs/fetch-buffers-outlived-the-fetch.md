# A sort of wide rows took a worker over its cap

Bug 171, found while checking the fixes for 0.2.1.

**How it showed.** `SELECT DISTINCT * ... ORDER BY` of 300 string columns took a worker of 64 MiB to 68 MiB in 0.2.0, and to 64.4 MiB after
[the code was counted](unshared-code-exceeded-the-cap.md).

**Cause.** A task fetches into shared memory, which counts against its limit only while it fetches. The pages stayed resident until the next
stage, so a sort could use those 3.5 MiB a second time while it wrote its result.

**Fix.** If a task has under 100 MiB, its worker returns the pages to the kernel when the last span has been read. The query now peaks at 59 MiB.

**Test.** `a_sort_holds_no_fetch_buffers_while_it_writes_its_result` in `tools/reproductions/engine.py`.

**Cost.** Each task that fetches on such a worker faults those pages in again. The effect on time was not measured.
