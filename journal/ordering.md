# ORDER BY and LIMIT

**Problem.** A result can be far larger than a worker's memory, and `ORDER BY ... LIMIT 10` over
millions of groups should not move them all. Any attempt must be able to stand in for another, so two
attempts that keep "the first ten" must keep the same ten, even among ties.

**Chosen.** A row is a key and a payload, both in Arrow's row format, and the sorter knows only bytes.
Ties are settled by the payload, which makes the order total and gives LIMIT without ORDER BY one
answer. Each task that finishes groups keeps its own first k rows, and one task sorts what is left.

For a limit, the k-th row of any sorted buffer is a bar that drops later rows on arrival. That was
preferred to a heap of k rows because it is the same code whether or not k rows fit in memory.
The heap was not built, and neither was timed.

**A wrong guess:** that sorting in parallel was out of reach, since ranges of the sort key are not known until
the groups are finished. Without LIMIT or OFFSET, [the sample now gives them](cliffs.md).
