# Arrays, maps and structs

**Problem.** Every operator knew two kinds of column: values of a fixed width, and strings. Real tables have lists, maps and structs, and `SELECT *` must carry them through.

**Decision.** Batches hold Arrow's own nested arrays, so readers, writers and library functions need no conversion. Where a value enters a join, a sort, a window
or an aggregation, it is packed into one byte string in `arrow-row`'s format, whose bytes compare as the values do. It is unpacked when it leaves.
Hashing, spilling, shuffling, skew and the memory limits are then those of strings.

| Option | Why it lost |
|---|---|
| Nested columns in each operator | Four operators, their spill formats and their memory accounts would each need a recursive case |
| Packed strings everywhere | Each function, reader and writer would unpack and pack again |
| Structs as a column for each field, as in 0.2 | It cannot tell a NULL struct from one of NULLs, and does nothing for lists |

**What follows from it.**

- Types have one spelling: inner fields are nullable and have fixed names. Writers differ in both, and Arrow counts both in a type's equality.
- A Parquet list is read leaf by leaf, with the flat decoders and their bounded memory, and is put together from its levels. The flat path is unchanged.
- A field of a struct is also a hidden flat column of its table, so that `address.city` still reads one leaf and prunes by its statistics.
- A lambda is an expression over the flattened elements, so it is vectorized and has the same memory budget. `filter`, `exists` and the series are built on `transform`.
- UNNEST is an operator that makes a bounded batch at a time. A series in FROM is the same operator over a count, so it is never an array.

**Wrong guesses.**

- `arrow-row` applies NULLS LAST inside a value too, which Spark does not. Keys are packed first, and ordered as strings.
- The library's `xxhash64` differed from Spark's for an array and a struct with a wide decimal, so it is not offered.
- A first test blamed our reader for NULL lists of structs in Iceberg that came back empty. PyIceberg had written them so.
