# An export's own sort failed for a long row

Bug 2293, found by an independent model tester of plans.

**How it showed.** On workers of 64 MiB, a row of 3 MB could be exported to 8 partitions and not to 300. 0.3.1 exported it.

**Cause.** An export to many partitions is sorted by them, only so that it has fewer files. An exchange allows shorter rows than a file, and the sample had missed this one.

**Fix.** That sort has a name of its own, and its failure a cause. The statement then starts again without the sort, and a request id passes to that try as it does after a touched file.

Letting the row pass the sort was considered. A stage has one sink, so that would take a second scan of every such export. A file's footer does not tell the length of its longest value.

**Test.** `an_export_to_many_partitions_takes_a_long_row` in `tools/reproductions/plans.py`.

**Cost.** Such an export scans its input up to twice, and has more files. The cause needs format 15, so it still fails before `cluster finalize`. Reports call the stage `sort by partition`.

**A detached job** was listed as still failing, since nobody can start it again. That was never tried, and is wrong: `--detach` takes no `--output`, so its job has no such sort. The test now also exports a detached job's long row with `job wait`.
