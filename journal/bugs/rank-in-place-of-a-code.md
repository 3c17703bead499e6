# A common code was written as its rank

Found by the benchmark's `uuid-rollup`, whose answer differed from DuckDB's and from 0.2.1's. No release had it.

**How it showed.** A `count(DISTINCT)` grouped by a skewed code such as `R-007919` gave the right totals under wrong keys: `R-000000` for the commonest code, and so on.
The job succeeded. Of 116,460 rows, 93,243 differed from 0.2.1's.

**Cause.** A [template](../string-templates.md) packs such a code into one word, and since [counting by rank](../counting-by-rank.md) that word stays a rank until the result.
The decoder converted the ranks back, and then unpacked the template from the vector that it had not converted.

**Why no test saw it.** It needs a template and ranks on one key. The rollup's ranked keys are integers, and the wide workloads had not been run since the change.

**Fix.** The template unpacks the converted words.

**Tests.** `a_key_with_ranks_is_decoded_to_its_own_values`, and `skewed_keys.py` of the differential suite, which groups by skewed keys of nine kinds. Four of its six queries failed before the fix.
