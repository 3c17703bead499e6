# A map kept both values of a repeated JSON key

Bug 776, found by an independent model tester who followed up leads.

**How it showed.** A lookup gave the first value.

**Cause.** The reader copied every member.

**Fix.** It keeps the last of each name. `from_json` keeps both, as Spark does.

**Test.** `a_repeated_key_of_a_json_map_has_its_last_value` in `tools/reproductions/files.py`.

**Cost.** A set of keys for each map that is read.
