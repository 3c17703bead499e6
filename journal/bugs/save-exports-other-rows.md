# `--save` with `--output` could export another statement's rows

Bug 48 of the audit of `bdc434ae`.

**How it showed.** A statement that ends in the client saved its table, another client replaced it, and the first exported the second's rows with exit
code 0.

**Cause.** The export opened the table by its name.

**Fix.** The client keeps the list of the files that it saved, and exports only those. If the table no longer has them, the export fails.

**Test.** `save_with_output_exports_the_statements_own_rows` in `tools/reproductions/output.py`.

**Cost.** None.
