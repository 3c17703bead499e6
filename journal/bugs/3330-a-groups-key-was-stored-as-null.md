# With DISTINCT, a file's `NA` was stored as NULL in a column of text

Bug 3330, found by an independent model tester.

**How it showed.** `INSERT … SELECT DISTINCT *`, and a dbt model like it, stored NULL for `NA`, `0` for `-0` and `2027-01-02` for `2027-1-2`.

**Cause.** A group's key has no text of its file. Whole numbers and dates were exempt from the refusal, whatever their fields looked like.

**Fix.** They are exempt only if the sample has no marker, no padding and no other spelling.

**Test.** `a_groups_key_is_not_stored_as_text_if_its_file_writes_it_otherwise` in `tools/reproductions/dbt_columns.py`.

**Cost.** Such a statement needs `types`. A field that only comes after the sample is still stored as its value prints, which the guide says. To check
every row would need a new assumption in each plan, and to refuse all such keys would refuse the common file of plain numbers.
