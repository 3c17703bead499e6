# Counting and updating: vectors, but no sort and no cache

**The problem.** Finding duplicates and updating three sets of groups cost the rollup about 36 ns a row. An experiment that handled
only that query took 21: it sorted each partition by value, gave values rising stamps, used a common key's rank as its group's
address, evicted other keys from a direct-mapped cache, and updated a group with two vector operations.

## Prototypes

Each was a few unchecked loops over partitions of 4,096 rows with the rollup's skew. All ran at once on one core of a busy machine,
so that they met the same noise. The figures are nanoseconds a row, in three runs, less the time to copy the input.

| Option | Time | |
|---|---|---|
| The engine before, with its checks, allocations and draining | 35.5 to 37.5 | |
| Sort, stamps and a direct-mapped cache, one set at a time | 27.0 to 28.2 | |
| The same, with all three sets in one loop | 18.0 to 18.8 | Needs a loop for each number of sets and vectors |
| Sort and stamps, with an exact table and all sets in one loop | 23.1 to 24.2 | |
| Sort only to count, and update in the order of arrival | 23.9 to 24.5 | |
| **One hash pass for each set finds duplicates; update in the order of arrival** | 21.8 to 22.8 | Chosen |

**The wrong guess** was that sorted rows would update faster, since a group stays in the cache. They update slower: a value's rows
hit the same group one after another, and each waits for the store before it. That took 17 ns, against 7 in the order of arrival.
Only interleaving the sets hides the wait.

The fastest prototype was 4 ns ahead, about 2% of a row's whole cost. The reasons against it were reasoned, not measured:

- Two keys that share a slot evict each other for ever, even when all groups would fit. An exact table then sends nothing.
- A group that is evicted between two rows of one value loses its stamp, and would count the value twice.
- The last stage needs an exact table anyway, so there would be two kinds. Strings would need a heap that can free them.

## What was built

A row has its sums first and its maxima last, with each minimum inverted. Four lanes of four records are transposed in registers,
and one pass updates four sums and four maxima. A wrap is found by one comparison, and carried afterwards. The distinct count is
now just a lane of ones and zeros in the vector of sums. A lane that is alone in its vector, or nearly all zero, has a scalar loop.

The duplicate finder keeps the lowest row number in each slot, so a new row needs no branch, and there is no second pass.

| In the engine, on one core at once | Before | After |
|---|---|---|
| The rollup's counting and updating, three runs | 37.5, 35.7, 35.5 | 30.8, 29.7, 30.5 |
| Partials sent for 20 million rows | 2,684,990 | 2,679,570 |
| Combining and finishing four sums of doubles for 100,000 groups, two runs | 65.4, 63.3 | 60.4, 57.7 |

That is 0.84, and the experiment's 0.56 was **missed**. The engine takes 8 ns more than its own prototype, spread over lanes that are
known only at run time, allocations and draining.

## What did not help

| Tried | Outcome |
|---|---|
| The vector loop with bounds checks | 12.6 ns a row in a job, against 11.1 for the old scalar loops. It now checks once for each step, and is `unsafe` |
| Hashing keys with vector multiplications first | 3 to 4% slower than one scalar multiplication in the loop |
| Prefetching a whole batch's slots, then its rows, then probing | 4 to 20% slower than prefetching a fixed distance ahead |
| Huge pages for a table that is still growing | Up to 9% of the table's time, but it holds the rows twice while it grows |
| Steps of 1,024 records and not 256 | No change |
| Comparing short strings in overlapping blocks | Removed. String groups took 53.3, 62.6 and 79.2 ns with it, and 53.8, 63.4 and 78.7 without |
