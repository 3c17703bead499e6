# A late JSON string was read as a number, and a deep key as NULL

Found while checking the fixes for 0.2.1.

**How it showed.** After the sampled rows, `"1000"` joined the group of `1000`, although in the sample it would have made the column text. A key ten
levels deep that `types` named was NULL in every row.

**Cause.** The scan dropped the quotes before it parsed a value, and silently stopped at the depth at which inference stops.

**Fix.** A string in a column that was inferred to be numbers or booleans fails the job. Keys are read 64 levels deep, and a query of a deeper one
fails.

**Test.** `a_string_after_the_sample_is_no_number_and_no_boolean` and `a_deep_key_is_read_or_refused` in
`crates/data/datasource/tests/formats/json.rs`.

**Cost.** Such strings now need `types`. Deeply nested files have more columns. Workers of 0.2.0 still behave as before.
