# Consecutive shuffles in passes ran for half an hour

Bug 832, found by an independent model tester of the known issues.

**How it showed.** Four aggregations in a row on four disks of 24 MiB had not ended after 31 minutes and 1,080 passes.

**Cause.** Each pass of an exchange repeats all the passes before it, and nothing projected their product.

**Fix.** Whenever runs are deleted, the scheduler multiplies the numbers of passes along each chain of exchanges by the median time of a pass. If that exceeds the job's time limit, the job fails at once with its sizes.

**Test.** `consecutive_shuffles_in_passes_end_or_are_refused_within_minutes` in `tools/reproductions/limits.py`.

**Cost.** A job whose later passes would have been wider may fail although it could just have ended in time.

**What failed.** The first try used the shortest pass, and waited for twice the limit. The job then ran until a fourth exchange had gone into passes, which took over three minutes on a busy machine.
