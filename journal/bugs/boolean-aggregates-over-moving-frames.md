# `bool_and` and `bool_or` failed over a moving frame

Found while checking the fixes for 0.2.1.

**How it showed.** A comparison of every aggregate between the workers, the client and six kinds of frame ended with DataFusion's message that
`retract_batch` is not implemented.

**Cause.** DataFusion's accumulators for these two cannot remove a row.

**Fix.** The client computes them as the minimum and the maximum of the condition, as the workers do.

**Test.** `every_aggregate_and_window_function_is_right_in_the_client` in `crates/programs/cli/tests/differential`.

**Cost.** None.
