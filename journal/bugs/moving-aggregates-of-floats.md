# A moving sum, average or deviation of floats depended on rows outside its frame

Bug 23 of the audit of `bdc434ae`.

**How it showed.** One NaN or infinity made every later row of a partition NaN, one large value made later rows wrong in their first digit, and
repeated prices gave a standard deviation of NaN.

**Cause.** DataFusion's sliding accumulators subtract the value that leaves the frame from a rounded sum.

**Fix.** The client keeps these sums as long integers, with counts of the values that are not finite, so a row can be removed exactly. The moments
share their formulas with the workers. [Grouped aggregates](rounded-sums-in-the-client.md) in the client use them too.

**Test.** `windows` in `crates/programs/cli/tests/slt`.

**Cost.** These windows take long-integer arithmetic for each row. In one run on a busy machine, a moving average of 3
million rows took 6.1 s in place of 1.7 s. The workers' arithmetic is unchanged.
