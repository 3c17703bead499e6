# The gateway listed S3 outside its allowed paths

Bug 858. 0.3.0 has it. Found by the review of 0.3.0.

**How it showed.** The refusal of a closed prefix quoted an object's name.

**Cause.** Only opening an object was checked, and not listing it.

**Fix.** The folder in which a listing starts is checked first, also when a table's format is detected. The folders above an allowed prefix are still asked for the markers of table formats.

**Test.** The case with `Bug: 858` in `tools/reproductions/access.py`.

**Cost.** A glob that starts above an allowed prefix is refused.
