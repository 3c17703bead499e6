# A reference answer for tens of billions of rows

**Problem.** The largest runs must be checked too, and DuckDB needs tens of gigabytes for the rollup at
384 million rows. The check must share no code with the engine, and the data is too large to move.

**Chosen.** Every value is a pure function of the seed and the row, and the order in which a leg of the
day visits the shipments can be inverted. So the reference reads no file. It makes each shipment's
eight scans and adds one to each group that they touch, and a distinct count becomes a plain count.
Ids are permutations, not hashes, so no two collide. Powers come from a polynomial and not from the
platform's library, so that two machines cannot disagree about a row. Results are compared by their
count of rows and the sum of a 128-bit hash of each. A test holds all this to DuckDB.

**Measured** in CPU time, on a badly overloaded machine. Writing files takes 225–302 ns a row, at 27
to 29 bytes a row, and adds 10 MiB to the process, code included. The reference for 384 million rows
took 113 ns a row. With one wide division a shipment in place of eight, and one addition a stay in
place of one a scan, it took 74, and gave the same digest. No larger night has been run.
