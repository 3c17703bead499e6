# Leads about input files

Model testers had seen each of these once, or suspected it from the code. We ran each on the real program.

| Lead | Verdict | Why |
|---|---|---|
| `types=s.x:DOUBLE` on Parquet is ignored through `SELECT *` | Fixed, as bug 955 | `a_stated_type_of_a_parquet_field_holds_for_its_struct` shows it |
| The advised `null=?` turns empty text from NULL into `''` | Not a bug | `null` names the one field that means NULL, in 0.3.0 too, and that is the only way to keep empty strings. The advice now says so, and offers `TRY_CAST`, which affects no other column |
| A column with only numbers like `478.400` is read as 478.4 | Fixed between tabs beside dates with points, as [bug 1242](bugs/points-between-tabs.md). Otherwise not a bug | Between commas, with nothing else in a local notation, the bytes are those of any program that prints three places. A refusal would fail every such column of weights. `decimal=,` gives the other reading |
| pandas' `All` counts as a row | Fixed, as bug 956 | [Bug 1241](bugs/last-row-named-all.md) narrowed the refusal to rows whose numbers could be a margin |
| sqlcmd's dashes count as a row | Fixed, as bug 956 | Its last line, `(2 rows affected)`, fails for its number of fields. In a file of one text column it is a value, so the refusal of the dashes mentions it |
| `[1.5, "NaN"]` in JSON is an array of strings | Fixed, as [bug 1323](bugs/quoted-nan-in-an-array.md) | A column of those values was DOUBLE |
| `left(max(ts), 10)` of ISO timestamps is refused | Open, as bug 1249 | The fix of [bug 1108](bugs/time-in-an-array-cut-in-utc.md) caused it. `the_day_can_be_cut_from_the_latest_iso_timestamp` is expected to fail |

A fuzzer wrote 533 tables in random dialects and notations. We refused 47 and misread one: three rows between commas, whose only number in one column was `478.400`.
