# A field was NULL where its object was an array of objects

Bug 772, found by an independent model tester of file formats.

**How it showed.** `sum(parcel.kg)` left out a row.

**Cause.** The scan took any value around a wanted field for a missing key.

**Fix.** It fails if that value is an array or a string with objects in it.

**Test.** `a_field_of_a_late_array_is_not_null` in `tools/reproductions/files.py`.

**Cost.** None. A number or a word in an object's place still has no fields.
