# Three benchmarks that compare two binaries

## The problem

Release 0.3.1 timed only the rollup, and shipped windows that were four times slower. Most tuning had been on one shape
of data, on workers of 64 MiB with a fast link. Nothing showed which resource a stage waits for.

## What was chosen

| Script | Choice | Why, and what else was considered |
|---|---|---|
| `every_shape.py` | Processor seconds and bytes, not elapsed time | They can be compared on a busy machine |
| `rented.py` | The kernel throttles: `tc` on each worker's link, and a cgroup on a loop device in memory | `--network-rate` is the product's own limit. It tells the worker its rate, which a rented machine does not |
| | One core and a quarter of each rate | Eight such machines and the S3 server fit on one host |
| | Disks of three times the input, by default | The real night's 0.474 is less than the shuffle of 0.3.1, which is 0.72 of the input |
| `regressions.py` | Four suites at a time, on eight cores each | About 200 cases with six runs each would not fit in eight minutes otherwise. The lanes share the disk |
| | Answers are compared with the old binary's | DuckDB would double the time, and the other scripts already ask it |
| | A case that looks slower gets four more runs, and all its runs count | Timing it afresh until it passes would hide a real loss |

## First readings

With 48 million rows on four machines, 0.3.1 took 19.1 s where its links needed 9.4 s. The link was 52% busy in the
map and 61% in the distinct stage. No disk was over 40% busy. That is one run, on a busy host.

On that host, with a twentieth of the rows and one repeat, `regressions.py` flagged 8 of 72 cases when it compared 0.3.1
with itself. Its verdicts need an idle machine.
