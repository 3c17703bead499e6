# A partition given as text was added beside the one that it meant

Bug 937, found by an independent model tester of lake tables.

**How it showed.** `'2027-01-01 10:00:00'` did not replace the folder of that instant, nor `'01'` that of 1, and readers saw both.

**Cause.** Folders were compared by the result's type, and readers infer their own.

**Fix.** Text that a reader would take for the value of another folder is refused as ambiguous.

**Test.** `a_partition_in_text_is_not_added_beside_its_own_value` in `tools/reproductions/replacing.py`.

**Cost.** Whoever means `01` and `1` as different codes creates the new folder first. Decimals of another scale are left alone: they replace the right folder, and a reader's message names the option to give.
