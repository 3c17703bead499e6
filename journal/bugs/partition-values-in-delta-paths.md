# Rows came back after `deltalake` had changed a partition such as Tromsø

Bug 738, found by an independent model tester of lake tables.

**How it showed.** A deleted row stayed, and its neighbour counted twice.

**Cause.** `deltalake` escapes letters outside ASCII in its `remove`, which then matches no `add`.

**Fix.** A Delta table's folders have only ASCII letters, digits and `._-=`. A value that loses anything gets a hash of 128 bits.

**Rejected.** Escaping those letters, as 0.2 did. Spark's VACUUM then deletes the file.

**Test.** `deltalake_can_change_a_partition_with_a_non_ascii_value` in `tools/reproductions/lakes.py`, and `plain_names_differ_and_need_no_escapes`.

**Cost.** Such a folder no longer shows its whole value. A worker of 0.3.0 still writes the old names.
