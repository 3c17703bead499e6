# Suspected wrong answers in names and values

Independent model testers left seven leads, each seen once or suspected from reading. Each was run again with variants, beside Spark and DuckDB where
they take the statement.

| Lead | Verdict | What was tried |
|---|---|---|
| `arg_min` by a struct with a NULL | Fixed, as [bug 940](bugs/null-part-in-arg-min.md) | Rows, arrays, nested structs and FILTER give DuckDB's row. `min_by` gives Spark's |
| UUIDs in arrays | Fixed, as [bug 941](bugs/nested-uuid-beside-text.md) | 16 ways to match one with text, through arrays, maps, structs, joins and set operations. All fail with advice, and none gives a wrong answer |
| `q BETWEEN p AND q = q` | Fixed, as [bug 942](bugs/comparison-after-between.md) | It is refused for Booleans. For numbers only DuckDB has an answer, which it gives. `q = p BETWEEN …` is Spark's |
| A saved `sum` | Fixed, as [bug 943](bugs/saved-sum-rounded-its-neighbours.md) | It holds after `+`, `coalesce`, a window and an array. It still showed in [lake tables](bugs/sum-in-a-lake-table.md) and [some backups](bugs/types-that-older-files-lack.md), which are fixed too |
| `timestampdiff` in a skipped hour | Not a bug | Instants and strings give Spark's 120 minutes. Times without a zone give 60, [as the manual says](keeping-types.md#differences-that-stay) |
| A nested -0 in a correlated subquery | Fixed, as [bug 944](bugs/outer-values-of-a-subquery.md) | It keeps its sign in an array, in a struct and through `LEFT JOIN UNNEST … ON` |
| The lengths of `VARCHAR(n)` and `CHAR(n)` | Fixed for columns, as [bug 945](bugs/declared-lengths-dropped.md) | Inside an array or a struct a length was at first still ignored, as in DuckDB and in a cast. It is [now refused](bugs/nested-lengths-ignored.md) |

## Random statements

| Generator | Compared with | Statements | Differences |
|---|---|---|---|
| Names that collide | DuckDB and Spark | 3,081, of which 568 were refused | One. In `ORDER BY w % 2` both took the alias `w`, where the manual says that the column wins. In a smaller statement DuckDB takes the column too |
| Joins, subqueries, windows and grouping sets | DuckDB | 1,221 | None |
| Changes of cluster and lake tables | DuckDB | 452 | None |
| Numbers, times and intervals through nested values, unions, windows and subqueries, in UTC | Spark | 487 | One, which the manual lists: a date plus a computed interval is a timestamp. A longer run in Oslo's zone gave four such differences of type, and two refusals of an interval that is not constant |

A search for runs of five lines that the fixes wrote twice found only boilerplate in the crates `sql`, `expr`, `types` and `planner`.
