# CREATE TABLE dropped the length of CHAR(n) and VARCHAR(n)

Bug 945, found by an independent model tester, as a lead.

**How it showed.** Longer strings were stored, and a CHAR was not padded.

**Cause.** Both were read as STRING.

**Fix.** Cluster and Delta tables record the length, and every write checks it.

**Test.** `conversions` in `crates/programs/cli/tests/slt`. `a_new_delta_table_keeps_its_declared_lengths` in `tools/reproductions`.

**Cost.** A longer string now fails its statement, as in Spark.
