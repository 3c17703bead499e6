# Nine shapes beside 0.3.1

**The question.** What did [packed keys](packed-keys-and-narrow-counts.md), [single rows](single-rows.md) and [strings as words](strings-as-words.md) gain, and do they carry over to other shapes?

**The answer.** Every shape but the control shuffles fewer bytes. `wide`, `together`, `cube`, `flat` and `audience` take 0.56 to 0.66 of the processor time. `strings` gains little, and **`ids` and `ledger` gain
nothing or lose.** So none of the three shapes that were not tuned to reaches 0.6 of both.

## How it was measured

16 million rows on four workers of 64 MiB, alternately and three times each, with each build's first answer checked against DuckDB. **The machine's load was about 200,** and two sets of runs of
`plain` gave ratios of 1.20 and 0.96. So bytes are exact, and a ratio of times can be wrong by a fifth. The new build's client, planner and worker were only lightly optimised.
It also has the compact shuffle's rows of words, which `wide` uses. DuckDB ran once, at another moment. A run on a quiet machine failed, because its two builds did not finish in time.

`ids`, `ledger` and `audience` were written before the changes were built, and first timed after them. The encoder of strings was then changed because of `ids`.

| Shape | Processor seconds, 0.3.1 | Now (worst) | Ratio | Of DuckDB's | Bytes a row, 0.3.1 | Now | On 1,800 MiB | Target |
|---|---|---|---|---|---|---|---|---|
| `plain` | 5.9 and 5.8 | 7.0 (7.1) and 5.6 (5.9) | 1.20 and 0.96 | 0.36 and 0.28 | 22.0 | 22.0 | | |
| `flat` | 18.5 | 12.0 (13.0) | 0.65 | 0.29 | 52.0 | **46.1** | **44.1** | 43 |
| `together` | 6.8 | 3.9 (4.1) | 0.57 | 0.44 | 10.3 | 6.3 | | 6.5 |
| `wide` | 39.3 | 22.0 (23.2) | 0.56 | 0.33 | 135.6 | 45.0 | 39.2 | 58 |
| `cube` | 25.1 | 16.0 (17.0) | **0.64** | 0.09 | 40.9 | **30.4** | **27.8** | 25 |
| `strings` | 10.3 | 9.4 (9.5) | 0.91 | 0.28 | 41.4 | 25.9 | 25.8 | 30 |
| `ids` | 9.6 | 10.9 (11.3) | **1.13** | 0.26 | 47.8 | **33.8** | | 0.6 of both |
| `ledger` | 13.8 | 14.5 (14.7) | **1.05** | 0.39 | 46.2 | **31.9** | | 0.6 of both |
| `audience` | 10.7 | 7.1 (7.3) | **0.66** | 0.17 | 16.6 | **11.3** | | 0.6 of both |

The last stage still spills up to 1.4 bytes a row on small workers, against 14 in `flat` before. It spilled nothing in the four shapes on large ones.

On six million wide scans, the top strings took 0.86 of DuckDB's processor time, the pivot 1.01 and the time filter 0.91. Nothing was changed for the last two, and neither few groups nor elapsed times were measured.
**One row for each shipment took 1.08 and 1.09 of 0.3.1's time** in three runs and in seven. The ranges overlap, and the profiles show no cause.

## What is left

| Shape | Where the rest goes |
|---|---|
| `cube` | The map writes 24.6 bytes a row for three DISTINCT columns. The pairs of its eight hot values take about a tenth of the time |
| `ledger` | A flat profile. Its partials grew from 12.0 to 13.4 bytes a row, probably because a direct-mapped cache keeps frequent groups less well than the combiner did |
| `strings` | Looking strings up and compressing them takes 14%, which is most of what words save later |
