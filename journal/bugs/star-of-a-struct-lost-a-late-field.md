# `event.*` left out a field after the sample

Bug 773, found by an independent model tester of file formats.

**How it showed.** The late field `damage` was missing, with exit 0.

**Cause.** Each known field was scanned alone, so nothing saw the others.

**Fix.** A sampled table's struct is read whole if the statement has `.*` of that name, and a struct's reader fails at an unknown field.

**Test.** `a_star_of_a_struct_omits_no_late_field` in `tools/reproductions/files.py`.

**Cost.** Such a query reads all of that struct's fields.
