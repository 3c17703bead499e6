# A JSON field had another type inside its struct

Bug 769, found by an independent model tester of file formats.

**How it showed.** `max(parcel.grams)` of quoted integers was 100 from the file, and '9' from a subquery or a stored copy.

**Cause.** Structs and arrays had their own inference and parser, which knew no quoted numbers, notations or doubts.

**Fix.** [Every leaf has a column's evidence, verdict and parser](../parts-as-columns.md), and a struct takes the types of its listed fields.

**Test.** `a_json_field_has_one_type_however_it_is_reached` in `tools/reproductions/files.py`. `crates/programs/cli/tests/input/doubts.rs` has variations.

**Cost.** Quoted whole numbers and local dates in structs and arrays are no longer text.
