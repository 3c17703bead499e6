# The compact shuffle

## The problem

The clean night is bound by bytes. Every row of the rollup crossed the disk and the network as 18.8 bytes, and the distinct stage's partials added 1.6.
Of a row's 150 bits, 52 are the shipment, 44 the three keys, 50 the measures and 4 padding. The shipment and the keys must travel. The measures need not.

## The design

1. **Common keys have positions.** The plan gives each key a number of *common codes*: ranks, or places in its dictionary of strings. A grouping set's groups
   whose keys are all common have positions in an array, by mixed radix. Whether a key is common depends only on the plan.
2. **The map adds the measures of common groups** to such arrays, which last for one task and leave as ordinary partials.
3. **A row whose groups are all common travels bare:** its keys, its value and a count of rows. Any other row carries its measures once, and the reducer adds
   them only to its rare groups. Both forms have the same hash.
4. **The reducer counts common groups with stamps,** in eight bytes each. Only rare groups go through the cache of whole groups.
5. **Both forms are rows of the existing format,** each with its own preset. So merges, splits, passes, spills and sorted blocks work as before, and so does the fuzzed decoder.

### Options that were weighed before any code

| Question | Options | Choice |
|---|---|---|
| The block | The prototype's columns, which need a second scatter, a new decoder and a path for strings, wide values and outliers. Or today's rows with a second preset | Rows. The prototype's AVX2 form was no faster than the engine (122 against 118 ns), and sorted blocks already gap-code the hash. By arithmetic rows cost about 0.3 bytes more |
| Where a rare key's measures go | Once for each rare key, as in the prototype. Or once in the row | In the row. It is never larger, and needs no side columns |
| Who decides what is common | Each task, with a bit for each set in the row. Or the plan | The plan. Short keys need a shared dictionary anyway, and every fallback can tell from a key alone whether its measures are still owed |
| The large sample | A stage of the job, with a materialized edge. Or the planner process, which reads only the keys' columns | The planner. A task's flush limits the useful dictionary to a few hundred thousand keys, which fit in a plan, and presets need the ranks before the job starts |
| Checking that bare rows arrive | The tally of exchanges of rows. Or the existing check of row counts | Row counts, see below |

**The check of row counts covers both routes.** In one grouping set, the map counts each row of a common group twice, and whoever reads the row takes one back.
So a lost or repeated partial changes the total, and so does a lost or repeated bare row. It needs nothing from the scheduler, and holds for fragments and passes.

### What it gives other shapes

| Item | How |
|---|---|
| Narrow counters for each DISTINCT column | Every column that is only counted has its own array of stamps |
| Merging neighbours | A bare row has a count, so equal neighbours become one. That changes a record's form, and never its route |
| Positions for composite keys | Mixed radix |
| Each argument once, and strings | Only rare rows still carry states and literals. They can have an adaptive layout while bare rows keep their preset |
