# Saving a large result without waiting for it

**The problem.** With near-unique groups the result is as large as the input's keys, and Tidewater took 1.57 times as long
as DuckDB for no more processor time. A task wrote its file, and then stood still while the file was read back twice,
128 KiB at a time, and sent to two holders.

| Option | |
|---|---|
| Many small files, each saved in the background | Not built: every file is an fsync on three disks and a line in the catalog |
| Start the next task while the last one's copies are made | Not built: the leader would have to count a slot as free before its attempt ends, and the file is still read back |
| **Send each buffer to the holders as it goes to the local disk** | `f328802` |

A put is now a series of sections, each with its digest, since the size is not known at the start. Nothing about what
counts as saved has changed: a copy is a draft until its last section, and the task ends only when all holders have
fsynced. Three things needed care.

- A Parquet writer gives up a row group all at once, so with small buffers the task would still wait. The buffers take
  three eighths of the writer's memory, and row groups are smaller for it.
- A task may write nothing for longer than a holder waits. It sends an empty section every 2 s, and the holder keeps no
  turn and no buffer between sections.
- An error that passes through the Parquet library loses its type, and with it whose fault it was. So writing never
  fails, and saving reports what went wrong.

96 million rows, 8 workers of 64 MiB on 8 cores of a quiet machine, in turn, every answer exact:

| | Seconds | CPU seconds | The group stage |
|---|---|---|---|
| DuckDB, 8.5 GB, one copy | 5.27, 5.43, 5.72 | 34.7, 36.7, 38.7 | |
| Before, `9fdbbe0` | 7.14, 8.41, 8.60 | 34.9, 38.9, 40.6 | 6.0, 7.0, 7.1 |
| After, `c671a7a` | 5.75, 5.43, 5.95 | 32.9, 32.8, 34.1 | 4.5, 4.1, 4.6 |

Worst run over DuckDB's median, that is 1.10 where it was 1.58. The aim of 1 is still missed.

## Sums of 38 digits

A sum is stored in 16 bytes, and that one column took about a sixth of the profile. It no longer has statistics, and a
sum with one limb is no longer put together in 256 bits (`9134368`).

`DELTA_BYTE_ARRAY` in place of Snappy looked like a gain twice over. It did shrink the column from 4.0 to 2.3 bytes a
row, but the library's encoder handles each value as a counted reference, and the job's user time rose from 6.1 to 7.1 s
for 24 million rows (one run each, on a busy machine). That is 44 ns a row, against 37 saved on a wire that costs 11 ns a
byte, for two copies. So Snappy stays. An encoder of our own for this one column could have both, and was not built.
