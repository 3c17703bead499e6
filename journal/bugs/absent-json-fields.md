# `from_json` with a wide schema ran out of memory

Bug 836, found by an independent model tester of values and functions.

**How it showed.** Rows of 20 small events, read as an array of structs of 200 fields, killed each task.

**Cause.** Every field was allocated for every element, and the budget took the result for no larger than its text.

**Fix.** The reader keeps only the members that are present, expands one field at a time, and first reserves the absent values. The evaluator then retries with fewer rows.

**Test.** `from_json_with_a_wide_schema_fits_in_a_task` in `tools/reproductions/limits.py`.

**Cost.** None known.
