# Long ids in arrays and structs equalled their neighbours as text

Bug 959, found by checking the fixes of sampled types with variations.

**How it showed.** By its types, `[id] = [s]` compares two different ids of 22 digits as doubles.

**Cause.** The check of bug 924 knew only plain values.

**Fix.** Each leaf that is beside text gets it.

**Test.** `long_ids_inside_arrays_match_only_themselves` in `tools/reproductions/sampled_types.py`.

**Cost.** As for bug 924.
