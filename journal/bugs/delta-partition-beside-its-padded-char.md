# A CHAR did not replace a Delta partition that lacked its padding

Bug 1274, found by an independent model tester of SQL values.

**How it showed.** A nightly export kept 'a' beside 'a  ', so its rows counted twice.

**Cause.** Partitions were compared without padding only if the Delta table itself declared the CHAR.

**Fix.** The layout has the length of the table or else of the result, and the comparison reads it there.

**Test.** `a_delta_partition_is_replaced_by_its_padded_char` in `tools/reproductions/passed_values.py`.

**Cost.** None.
