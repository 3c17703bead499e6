# JSON objects whose keys came in another order were refused by MERGE

Bug 2457, found by an independent model tester of a nightly pipeline.

**How it showed.** If a file's first object lacked a key, MERGE and `INSERT BY NAME` refused the struct. The message advised a cast, which was refused too, and would have exchanged latitude and longitude.

**Cause.** A struct of JSON has its fields in the order in which the sample met them, and casts go by position.

**Fix.** Where a statement matches by name, fields with the same names are put in the order of the column, at any depth. That comes before the check of what would be stored as text, which also goes by position. Any other mismatch names `named_struct` and `types`.

**Test.** `json_objects_are_merged_whatever_the_order_of_their_keys` in `tools/reproductions/nested_json.py`.

**Cost.** None if the order is the same.
