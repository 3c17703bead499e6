# Merges of a compact shuffle ran out of memory

The nights on 800 workers showed it, and a tester of the limits then found it on three workers of 48 MiB.

**How it showed.** Two nights retried 3,042 and 1,753 merges with half the memory, each in a new executor. Half the rows gave no retry.
Four local workers of 48 MiB retried 12 to 19 of their 32 merges.

**Cause.** The kernel limits what an executor has mapped, and three things were mapped that no budget paid for. A build that logged each task's memory gave these figures for 64 MiB.

| What | Plain | Compact | The budget |
|---|---|---|---|
| Mapped before the job's first task | 0.7 MiB | 3.6 MiB | Charged 1 MiB for the dictionaries. The free first MiB was subtracted twice |
| The heap that a merge adds | 0.3 | 1.8 | Charged nothing for the scratch space that packs and unpacks columns |
| Mapped before a merge that follows a map | 2.5 | 5.6 | Charged nothing. A heap keeps its size, and a merge's buffers are mappings beside it |

The fourth grew with the job, which is why half the rows were safe. A buffer kept its chains and extents in vectors on the heap. It left as many bytes of its arena untouched, but untouched pages count
against the limit too. At full size a merge had 6,000 sub-buckets in two forms, and so about a MiB of extents, in a vector that grew by doubling.

The same heap also passed the sixth of a task beyond which an executor is replaced. Workers of 48 MiB started a new one for each of the 48 tasks of the distinct stage.

**Fix.**

- Chains and extents lie at the end of the arena, so a buffer takes what it was given, with any number of buckets and kinds. That holds for every task.
- A compact shuffle's dictionaries and codecs are charged in full, so the planner sizes buckets for the memory that is really left. They no longer count as an executor's leftovers.
- A merge asks how much its process may still map, and sizes its buffers by that. So the list of files, the sources and the earlier tasks cannot push it over.

**What was rejected.** A larger slack would have moved the failure to a larger job. Measuring before every kind of task would change a reduce task's spans from one task to the next, and its successor's early transfers depend on those.

**Tests.** `the_merges_of_a_compact_shuffle_fit_in_their_memory` in `tools/reproductions/limits.py`, and `crates/data/record/tests/memory.rs`.

**Cost.** A compact job's tasks on workers of 64 MiB have 35 MiB for buffers, in place of 38. Its bytes rose by 0.1% on workers of 48 MiB.
