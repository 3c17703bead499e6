# dbt's unknown settings, and the macros of dbt_utils

**Settings (bug 1525).** A model with `file_format` or `location_root` succeeded, and nothing reached the lake. The adapter had a list of settings to refuse, and each other adapter has its own, so no such list is complete.
It now refuses whatever dbt's own classes do not declare, apart from the two settings of a merge. The cost is that a project's own keys must move under `meta`.

**`deduplicate` (bug 1526).** The package's default dropped rows that have a NULL. An override alone would do nothing, since dbt searches only the project and the package. A `dispatch` entry in each project would leave the default wrong.
So the adapter adds the namespace `dbt`, which has its macros, to the search just before the package. A project's own macro still comes first. Macros that dbt has under the package's names, such as `date_spine`, now come from dbt.

**Large whole numbers (bug 1373).** The suggested cast back through `DECIMAL(38, 0)` was a wrong guess. That cast gives a float's shortest digits, so 10^23 came back unchanged although no double holds it.
The check now asks whether the value is a multiple of the floats' spacing. It still refuses where that spacing exceeds a BIGINT, from about 4 × 10^34 for a double.
