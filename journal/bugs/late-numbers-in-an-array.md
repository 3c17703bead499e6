# Numbers in an array that the sample saw empty were text

Bug 770, found by an independent model tester of file formats.

**How it showed.** The maximum of `[9, 100]` was '9'.

**Cause.** Only whole columns without values were searched.

**Fix.** Every part without values is searched for them, and fails the statement unless they are text.

**Test.** `late_numbers_in_a_json_array_are_not_text` in `tools/reproductions/files.py`.

**Cost.** The client reads the files before a query that uses such a column, unless `types` names the part.

**What was rejected.** The null type would fail late strings, which are read rightly.
