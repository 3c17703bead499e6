# `s.*` of a sampled Parquet table did not pad a CHAR field

Bug 968, found by an independent model tester of the input fixes.

**How it showed.** It was a lead: the field had another length than by its name. No release had it.

**Cause.** The fix of bug 773 stopped listing the fields, and only a listed field is padded.

**Fix.** Parquet keeps them listed, and the scan checks each footer for other columns.

**Test.** `a_star_of_a_sampled_parquet_struct_keeps_its_fields` in `tools/reproductions/sampled_types.py`.

**Cost.** A late column outside the struct fails such a statement too.
