# Consecutive shuffles in passes ran for half an hour

Bug 832, found by an independent model tester of the known issues.

**How it showed.** Four aggregations in a row on four disks of 24 MiB had not ended after 31 minutes and 1,080 passes.

**Cause.** Each pass of an exchange repeats all the passes before it, and nothing projected their product.

**Fix.** Whenever runs are deleted, the scheduler multiplies the numbers of passes along each chain of exchanges by the median time of a pass. If that exceeds the job's time limit, the job fails at once with its sizes.

**Test.** `consecutive_shuffles_in_passes_end_or_are_refused_within_minutes` in `tools/reproductions/limits.py`.

**Cost.** A job whose later passes would have been wider may fail although it could just have ended in time.

**What failed.** The first try used the shortest pass, and waited for twice the limit. The job then ran until a fourth exchange had gone into passes, which took over three minutes on a busy machine.

**It was still late on a starved machine,** which CI showed once at a load of nearly 200, as did three of four runs on eight overloaded cores, with the builds of two commits. The product counted only exchanges that were already in passes.
With three of them and 3 s for a pass, it stayed just under the limit. The fourth was projected at twice the whole space, but began its passes only after about 50 of the first, which took 180 s or more.
An exchange now counts once it is projected at 1.5 times all the space, unless a spill store takes the excess (`passes_that_cannot_end_are_refused_before_the_last_exchange_has_filled_its_share`).
The cost is that a refusal can rest on the sizes of one pass, where it rested on two. The case also checks a time, and was missing from `demands.rs`. Its limit is unchanged.
