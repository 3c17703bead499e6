# Downloading from S3 into memory, ahead of the scan

**The problem.** From and to S3, the rollup took 2.7 times its local time on one large worker, and 3.9 times on eight of 64 MiB.
A task [staged its input on disk](reading-s3.md), had six requests in flight, and waited twice at the start of every file.

**The store** is `bench/s3_server.py`: 30 ms to the first byte, 1% of requests at over 300 ms, 90 MB/s a connection and 0.5%
SlowDown. It costs 1.1 core-seconds a gigabyte, two thirds of it in the kernel, so it runs on cores of its own.

**The limit.** A core maps about 300 MB/s, and a request of 2 MiB takes 53 ms. By Little's law a slot needs 16 MB in flight,
besides the row group that it is reading. A large worker has that. A 64 MiB worker can spare about 9 MB.

## What was built

One window holds the downloads of a scan's files, and of the slot's next task, in the order in which they will be read.
It frees each 128 KiB once that is read, and spills a block that finds no room.

We considered memory alone. But a zstd page is consumed whole, one column after another, so forty columns would be back at
one small request at a time. We also considered leaving responses unread in their sockets. That only hides the memory in the kernel.

## Each change by itself

144 million rows in 576 files (4 GB), eight workers of 64 MiB on eight cores, with every folder in memory. Each row turns one
change off. The machine's load was 80 to 100 on 32 cores, so trust only differences of half a second or more.

| Build | Seconds of the map stage | Megabytes spilled |
|---|---|---|
| Local files | 2.1, 2.3 | |
| Before, with an executor that restarted after each task | 15.1, 15.6 | all |
| **Everything** | 3.9, 4.0, 4.2, and 5.6 in a busy spell | 417 to 575 |
| No downloads beyond the current file | 6.8, 7.1 | 1 |
| No more requests than the memory holds | 5.4, and 7.7 in that spell | 1 |
| No second request for a late response | 4.5, 4.5 | 423, 461 |
| Splits as small as for local files | 4.4, 4.7, 4.9, and 6.5 in that spell | 512 to 789 |
| No downloads for the next task | 4.0, 4.3 | 517, 565 |
| Neither of the last two | 6.9, and 8.2 in that spell | 71, 148 |

- **Requests beyond the memory.** A request needs no memory until its response begins, so the window also counts on what the
  readers will free during one latency. When they stall instead, the excess is spilled: an eighth of the input here, and
  under 10 MB on the large worker. That is a trade-off, and it has not been measured on a slow disk.
- **Larger splits and the next task's downloads** remove the same wait, so either gives most of the gain. A slot is not told
  of a next task when jobs share the cluster, and splits cannot grow in a small job.
- **The planner** has 128 footers in flight where it had 16. **An export** sends as many parts at once as its memory holds.
  Neither was timed by itself.

On one worker of 16 GiB the map took 3.4 s from S3, and 3.8 s from local files.

| One worker of 64 MiB, whole command, one run | Before | After |
|---|---|---|
| 40 columns of zstd | 14.4 s | 7.2 s |
| One of those columns | 2.1 s | 0.7 s |
| 6 million rows of CSV | 7.9 s | 5.7 s |
| 400 tiny files | 7.4 s | 4.4 s |

## What failed

- The first version looked at the next file only after a batch had been decoded. A batch needs the last column of its row
  group, so that was after the whole download, and the large worker's map took 7.6 s.
- Sixteen connections in place of eleven gained nothing on 64 MiB, and tasks ran out of memory. The HTTP library grows a buffer
  of about 400 KiB for each connection, and offers no setting for it.
- Requests of 1 MiB spilled a third as much and were about as fast, but S3 would bill twice as many.

## A second look at small workers

Six workers of 64 MiB on six cores took 6.6 s for 160 million rows (4.5 GB) in local files, and 10.4 s from and to S3.

| Part | Seconds more than locally | Why |
|---|---|---|
| Planning | 0.5 | About twelve requests, one after another |
| The map | 2.2 | 8.5 more core-seconds, which is 1.4 s. Half of that is in the thread that receives. The rest is stalls |
| The export | 1.0 | 30 files in five waves of three requests, and about thirteen requests for the folder |

The processor time alone is 1.21 times the local run, so the target of 1.25 needs a cheaper receive path as well as no waiting.

- **A slot now uploads its small files together.** That phase went from 0.72 s to 0.26, unless it meets one of the store's slow requests. The whole command then took 1.45 to 1.6 times
  the local one. Uploading in the job's own tasks would make each of their five waves wait instead, so it was not built for totals.
- **A row group of 13.5 MB is larger than the window,** so its last columns are requested only as the previous one ends, and the scan stalls for one latency each time.
  Requesting each segment by when it is due cut the map from 4.1 and 4.4 s to 3.8 and 4.3, and a window that simply asks for four times its memory gave 3.7 and 3.8.
  That is under 5% of the command, and both must spill more. The first was committed and reverted.

## A third look, which changed nothing

With 144 million rows in 576 files, the command took 11.1 to 12.4 s against 7.0 to 7.3 locally. Planning and the export each added 0.9 s, nearly all of it idle, and the map 2 to 3 s.

We tried other windows on a lightly optimized build, whose map took 6.0 and 6.3 s from S3, and 4.0 and 4.6 locally. Counting on twice the turnover gave 6.3 and 6.5, four urgent requests in place of two gave 6.2 twice, half as much again ahead gave 6.4 and 6.8, and
requests of 1 MiB gave 6.4. None gained. That build is slower at mapping and so stalls less, which leaves the question open for a release build.

## What is left

- Receiving costs 1.3 ns a byte, which is a seventh of the job's processor time. A small worker also sorts its output in half
  the memory. A client that reads a socket straight into the window would save a copy and the library's buffers.
- An aggregation's result is uploaded only after the job has committed. [Plain rows](direct-output.md) are uploaded by their tasks.
- The folder is not claimed during the job. That would save four round trips, but a job that fails must leave nothing.
- Local files are not read ahead across tasks.
