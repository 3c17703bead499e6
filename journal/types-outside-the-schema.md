# Types and values that a Parquet schema does not hold

**The problem.** Four wrong answers came from facts that are stored beside a file's schema: in a folder's name, or in the footer's key-value metadata.

| Input | 0.2.1 gave | Now |
|---|---|---|
| `day=2/` over a file whose `day` is 1 | No row for `day = 2` | The folder's value |
| `rate=9.50` and `rate=10.25` | A maximum of 9.50 | DECIMAL |
| 2 s as pyarrow's durations in s, ms and ns | A sum of 2,000,002,002 | Three equal durations, which `sum` refuses |
| A string with `COLLATE UTF8_LCASE` | Other groups than Spark's | Refused, unless `types` accepts bytes |

**Which folders win.** DuckDB lets every `k=v` in the path win, and Spark only those below the path that was given. With DuckDB's rule, moving a table under `/runs/day=5/` would overwrite its own `day`, so we follow
Spark. Comparing each row with its folder, and failing on a difference, would have to read the column and could prune nothing. The first version also took the folder's spelling of the name. Existing tests showed that this
renamed `Day` to `day` in results, so the files' name and type stay.

**Numbers or labels.** Spark reads `version=1.10` as 1.1. We infer a number only where writing it back gives the same name: one scale for all is a DECIMAL, and shortest forms are a DOUBLE. `1.1` beside `1.10` can
only be labels. `1.9` beside `1.10` can be either, so using the column asks for a type.

**Durations.** Making every writer's duration a duration would be simplest, but 0.2.1 documents pyarrow's as BIGINT, as Spark reads it, and `sum` of one works. So only a mixture of units changes type. The plan names
each such column's unit, and a task checks the files that the client did not sample.

**Collations.** Folding case would serve `UTF8_LCASE`, but not ICU's collations, and every comparison would need it. A stated type settles it instead. Only the sampled files are checked.

**Cost.** The client now reads each sampled footer to its end, where it did so only for files of Arrow's Rust library. `DESCRIBE` of 5,000 files from pyarrow, each of 20 columns and 10 row groups, took 0.9 and 1.1 s, against
0.4 and 0.6 s in 0.2.1. That is an upper bound: the new build was only lightly optimized, and the machine was loaded. A task reads a footer twice only if the query uses a duration.

We guessed that decoding the same Arrow schema for every file caused that, and tried a cache of the last one. It cut the CPU time only from 1.59 to 1.45 s, and left the elapsed time at 0.87 s
(medians of nine runs of the lightly optimized build, on a loaded machine; the fully optimized 0.2.1 took 0.27 and 0.51 s). We dropped it. The rest is probably the walk over the row groups, which Thrift gives no way to jump.

**What the folder's precedence broke at first.** A folder `k=NULL` did not fit the files' integers, so the whole column became text. Such a name is now NULL wherever it is no value of the column's type.
A folder that names a UUID gave the 36 bytes of its text, which match no other UUID, so that column keeps the files' values. Java writes a decimal zero as `0E-8`, which is now a DECIMAL too.

**Writing a duration back.** `SELECT *` wrote pyarrow's duration as the BIGINT that the query saw, which lost the unit. Simply writing a duration would not do: our own files' durations are read as durations, so `sum` of the copy
would fail, and a replaced partition would conflict with pyarrow's beside it. The field in the file's Arrow schema therefore has a mark that says to read it as a number.
