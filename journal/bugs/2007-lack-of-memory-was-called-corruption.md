# A lack of memory was called a corrupt file

Bug 2007, found by an independent model tester of the shuffle.

**How it showed.** On workers of 48 MiB, about every second run of a wide rollup failed with "the file is corrupt or truncated (out of memory)", and was not retried.

**Cause.** zstd allocates in C, so its failed allocation is an error of the decoder, and every such error was taken for damage.

**Fix.** `codec_error` ends the executor as any other failed allocation does, so the task is retried with smaller buffers. Parquet's pages and compressed CSV and JSON all use it. A context that cannot be created no longer panics.

**Test.** `a_task_that_runs_out_of_memory_in_zstd_is_retried` in `tools/reproductions/decompressors.py`. It repeats the query 40 times, since the limit must be met in just that allocation.

**Cost.** None.
