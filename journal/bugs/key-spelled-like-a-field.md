# `SELECT *` dropped `"log.Level"` beside the field `log.level`

Bug 775, found by an independent model tester who followed up leads.

**How it showed.** The value was missing, with exit 0.

**Cause.** The conflict was recorded under one spelling, and looked up under the other.

**Fix.** The parts of a struct that is read are matched in any case, and a JSON row may have only top-level columns as keys.

**Test.** `a_star_omits_no_json_key_that_is_spelled_like_a_field` in `tools/reproductions/files.py`.

**Cost.** None.
