# A partition of another decimal scale made its column unreadable

Bug 1124, found by an independent model tester, as a lead.

**How it showed.** `p=2.50` was added beside `p=1.5`, and queries then asked for `types`.

**Cause.** A new folder was spelled by the result's type.

**Fix.** It gets the number of decimals that all the others have, if only zeros differ.

**Test.** `a_new_partition_has_the_decimals_of_the_others` in `tools/reproductions/replacing.py`.

**Cost.** A value that needs more decimals keeps them, and readers must then state the type.
