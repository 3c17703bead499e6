# An output that 0.3.0 made from JSON refuses the same JSON

Bug 1325, found by an independent model tester of the clients. The fix of bug 769 caused it.

**How it showed.** A nightly `SELECT *` of `{"addr": {"zip": "10001"}}` into a Delta table was told to cast the struct.

**Cause.** 0.3.0 read `addr.zip` as a number, but as text within `addr`. It is now a number in both.

**It is open.** The refusal now names the option `types`, with which the load goes on, and that is an upgrade step.

**Rejected.** Reading the field as text if the destination has text. `max(addr.zip)` would then depend on where the result goes, which is bug 769 again.
Converting the number back in the export would turn `"NA"` into NULL and `"31.01.2027"` into another text than the earlier rows have. Neither was built.

**Test.** `a_load_of_json_that_0_3_0_began_goes_on_with_types` in `tools/reproductions/passed_values.py`. The next case there is expected to fail.
