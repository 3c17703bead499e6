# Estimating groups and bytes from a small sample

**The problem.** On 1.58 billion rows the planner expected 21.4 GiB in the rollup's second exchange, which carried 3.4 GiB. It
expected 33 million routes where there are 200,000, and 67.5 GiB of disk where the job writes about 34.

There were four causes.

| Cause | Fix |
|---|---|
| The slope of distinct keys against rows was assumed to hold for 12,000 times the sample | Fit a finite Zipf law to the sample's frequency spectrum. The old bound remains where that does not fit, as for sorted input |
| Every row was counted as a new record for the second exchange's combiner | The rows of one distinct value meet there, so count pairs of a group and a value |
| A combiner's memory was divided equally, though a small table leaves its share to the others | Divide it as the combiner does |
| Compression was left out of the disk estimate | Write some of the sample through the real run writer, and measure it |

## Results

Estimate against report, in MiB, on 8 workers of 64 MiB, before partials were compressed. The disk that a job needs is its runs
and three copies of its result.

| Rows | Groups | Second exchange | Disk |
|---|---|---|---|
| 4 million | 252,000 against 181,000 | 19 against 8 | 105 against 96 |
| 16 million | 512,000 against 404,000 | 40 against 34 | 370 against 363 |
| 64 million | 1.4 against 1.0 million | 163 against 136 | 1,430 against 1,420 |
| 192 million | 4.4 against 2.6 million (was 35.8) | 505 against 441 (was 2,360) | Not recorded without prefetching |
| 1.58 billion, 33 workers | 34 million (was 327) | 4,900 against 3,500 (was 21,900) | 37,300 against about 35,000 (was 69,100) |
| The first quarter of 192 million | | 133 against 324 | 1,230 against 1,410 |

The figures for 1.58 billion rows compare a plan with an earlier run on 33 VMs. With the denser compression that came later,
64 million rows gave 1,230 against 1,240 for the disk, and 192 million gave 3,890 against 3,690.

## One figure is an assumption

A shipment's eight scans lie hours apart, so a sample of 16 stretches sees every shipment once. It looks exactly like a column of
unique values. No affordable sample would help: at 1.58 billion rows, one more row group has a 1% chance of meeting a sampled shipment.

When the sample shows no repeats and is under a tenth of the input, the planner therefore assumes four rows for each value. That lies
between unique values and the rollup's eight, and it was chosen with the rollup in mind. The last row of the table shows its cost where
values really are nearly unique: the second exchange is 2.4 times larger than expected, and the disk estimate is 13% too low. The
reducers' tables are still sized for at least as many records as there are groups.

## A wrong guess

- **That Zipf exponents under 0.6 need not be tried.** A test with 0.5 then fell back to the old bound, and was 9.3 times too high.
