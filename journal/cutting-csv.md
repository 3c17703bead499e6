# Cutting one huge CSV file, and typing its columns

**Problem.** A split must start at a record, and a line feed inside quotes does not start one. A note
can hold lines that look exactly like records, so nothing near a cut can say which it is.

**Options.** Guess from nearby bytes and check afterwards that neighbours agree: fast, but a wrong
guess needs a way to plan again in the middle of a job. Count quotes in parallel and use the parity:
wrong for `5" disk` in a field with no quotes, which real files have and DuckDB takes. Or follow the
quotes from the start, in the client, before the job. Only the last was built.

**Chosen.** The last, because it is exact and the cuts are then part of the plan. It looks only at
quotes, with `memchr`. A file of 325 MiB with none took 0.6 s on an overloaded machine, where parsing
it takes 2 s of CPU (505 ns a row, seven columns). It is serial for each file, so a single file of
many gigabytes waits for one disk to read it once. A property test holds the cutter to the parser.

Types come from the first rows of every file, with DuckDB's preferences
([since made lossless](lossless-csv-types.md)). A later value that does not
fit fails the job, with its line. Splits do not know their line numbers: the lines before a bad one
are counted only when there is one.
