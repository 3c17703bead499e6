# One lookup for each value and key

**The problem.** The distinct stage looked every row up in a table of values, sorted the rows by value, and then looked
every row up again in each grouping set's table, where a stamp on the group said whether the value was new to it. In a
profile of the rollup, probing took 24 ns a row, the stamps 8.6, and the sort and the array of small keys 2.5. Yet a
shipment's eight rows have one customer, two routes and about four depots.

**The design.** For each set, `DuplicateFinder` first finds the rows that have the same key and value. Every row writes its
position to a direct-mapped array of 16-bit slots, and then compares itself with the row that wrote there last. Neither loop
has a branch on the data. The few rows whose slot was taken by another pair go through a hash table, so the result is exact.
Only one row of each class is looked up in the set's table, and only that row counts the value. The table of values, the
sort and the stamp are gone, and a group is one word smaller.

| Nanoseconds a row, from one profile of each | Before | After |
|---|---|---|
| Probing | 23.9 | 9.1 |
| Stamps, the sort and the array of small keys | 11.1 | |
| Finding duplicates, and giving each row its group | | 14.4 |
| Hashing | 3.4 | 2.3 |
| Updating groups | 15.9 | 15.8 |

**The guess was a saving of 24 ns, and it is about half of that.** A sheaf's lanes do not fit the first-level cache, so
comparing a row with its representative costs 2.5 ns for each set.

It is worse after a reduce-side merge, whose sheaves have 8,000 rows: finding duplicates takes 17 ns a row there, and 11 with
sheaves of 4,000.

The loops that update groups are bound by their instruction count. Finding and checking the rows of a step once, in a vector
pass, took them from about 15.5 to about 14 ns a row, in profiles on a loaded machine.

Two other ways were only reasoned about. Adding up each class before it meets the table saves no updates, since every row
must still be added to something. Combining rows that agree in all keys first would leave 47% of them, but costs one more
round of matching and updating, which is about what it saves.

The two passes have since become one: see [updating-groups.md](updating-groups.md).
