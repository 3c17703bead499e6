# Counting the code of a query's functions

**The problem.** An audit found that a query with about 50 different functions exceeded a cap of 48 MiB by up to 2 MiB. Any query
with an expression had 4 MiB set aside for code, however many functions it called, and tasks unmapped the program's text after building their
expressions, so that only the code that runs them came back. The 4 MiB came off the task's buffers, but not off the limit that the kernel enforces.

We did not get the old program over 48 MiB ourselves: over a dozen such queries peaked at up to 44. But the executor's limit, its resident text and
the worker's heap added up to 49 MiB with 10 functions and to 54 with 91, so nothing kept it under. The regression test checks that sum.

**How the text grows.** The executor's greatest `RssFile`, with nothing unmapped during a task. The queries had random sets of functions, on
400,000 rows. An operation is a different operator, function or target of a cast.

| Operations | 1 | 2–4 | 5 | 9–13 | 19–23 | 39–43 | 61–65 | 109 |
|---|---|---|---|---|---|---|---|---|
| MiB | 14.4–14.9 | 15.1–17.1 | 18.4–18.5 | 19.7–21.2 | 21.6–23.7 | 24.1–24.8 | 26.1–26.5 | 27.0–27.3 |

That is about 2 MiB for each doubling. We had expected a fixed amount for each function, but they share most of their code, and the
kernel maps 64 KiB around each fault, so later functions find theirs mapped.

| Option | Outcome |
|---|---|
| Unmap the text more often | Rejected. It lowers the figure and saves no memory, since the pages stay cached |
| Have the executor measure its text, and lower its own limit | Only reasoned about. Its buffers are sized before the code has run, so a task would have to fail first. On a kernel that maps larger pieces of a file, jobs would fail for pages that cost nothing |
| Keep the kernel from mapping around faults, by cutting the text into small mappings | Only reasoned about. It takes thousands of mappings in each process. [Adopted later](large-folios.md), for another reason |
| **Estimate the text from the number of operations, and take it from both the buffers and the limit** | Chosen |

The estimate is 2 MiB × log₂(1 + operations). A query whose code and other overhead would leave a task under a third of its memory is refused, and
the message names a cap that would do. The two places where a task unmapped its text are gone.

**The price** is that a query with five operations has 5 MiB less for its buffers than before. That is an eighth at a cap of 64 MiB. Its effect on time was not measured.
A query with no expression loses nothing.
