# Durations in arrays were mixed across units

Bug 785, found by an independent model tester of file formats.

**How it showed.** Ninety seconds were 90000 in one file and 90000000 in another.

**Cause.** Units were recorded only for columns and listed fields.

**Fix.** They are recorded and applied [by path](../parts-as-columns.md).

**Test.** `nested_durations_of_two_units_are_comparable` in `tools/reproductions/files.py`.

**Cost.** A struct has a duration wherever its field has.
