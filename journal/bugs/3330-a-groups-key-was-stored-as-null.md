# With DISTINCT, a file's `NA` was stored as NULL in a column of text

Bug 3330, found by an independent model tester.

**How it showed.** `INSERT … SELECT DISTINCT *`, and a dbt model like it, stored NULL for `NA`, `0` for `-0` and `2027-01-02` for `2027-1-2`.

**Cause.** A group's key has no text of its file. Whole numbers and dates were exempt from the refusal, whatever their fields looked like.

**Fix.** They are exempt only if the sample has no marker, no padding and no other spelling.

**Test.** `a_groups_key_is_not_stored_as_text_if_its_file_writes_it_otherwise` in `tools/reproductions/dbt_columns.py`.

**Cost.** Such a statement needs `types`.

## After the sample

That fix left the same loss for a field that only comes after the sample. The scan now checks every row of such a column: it prints the batch's values, and fails at the first that differs from its field. One comparison covers the markers, white space,
`-0`, `2027-1-2`, and an empty field that `null=` has made a string. It applies wherever the statement's uses lead from a scanned leaf to a column of text, so also to aggregates, windows, `CASE`, subqueries and the parts of arrays and structs.

| Option | Outcome |
|---|---|
| Refuse all such keys | Not built. It refuses the common file of plain numbers |
| Carry the text through the grouping | Not built. `NA` and an empty field are one group with two texts, so the column would need two types in one statement |
| A guard in the plan, over a second scan of the text | Not built. Workers of 0.4.0 would run it too, but an array's element has no text, and the error could name no line |
| A new variant of `Assumption` | Not built. It changes the plan's format |
| **A mark among the plan's notations, as for a lenient column** | Chosen. Workers of 0.4.0 ignore it, and so still store the printed value until they are upgraded |

Its developer tried 56 statements in both dialects with a late `NA`. All store it or are refused, except those that compute a new value, as `code + 0` and `trim(code)` do. Those get NULL in a query too, and the guide says so.

Folders had the same mistake. A partition column with `code=None` beside `code=7`, with `7` beside `9.5`, or with `2027-01-02T09%3A30`, was stored as NULL, `7.0` or `2027-01-02 09:30:00`. All folders are known to the client, which now refuses such a statement.

**Tests.** `a_field_after_the_sample_is_stored_as_written_or_refused` and `a_folders_value_is_stored_as_written_or_refused` in `tools/reproductions/storing.py`.

**Cost.** Only such statements print each value of those columns once more. One that meets a late `NA` now fails in its job, and needs `types`, `null` or a cast.
