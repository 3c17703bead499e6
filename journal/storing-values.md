# What storing may do to a value

**Problem.** INSERT, UPDATE and MERGE made any cast that SQL can spell. So milliseconds became seconds ([2451](bugs/2451-number-stored-as-a-timestamp.md)), and a file's
text was parsed and printed again on its way to a STRING column ([2453](bugs/2453-text-column-stored-a-reprinted-value.md)). Each special case that had been refused left its neighbours open.

## Which casts

| Option | Outcome |
|---|---|
| Repair the one refusal | It leaves an array of numbers for an array of timestamps, a timestamp for a number, and 2 for a BOOLEAN |
| Only casts that keep every value | Not built. It refuses `SET price = id / 3`, which SQL defines and the manual shows |
| Exactly Spark's ANSI store assignment | Not built. It refuses a string for a date or a number, which is how most people write VALUES, and which fails if it does not parse |
| **That list, with strings, and Booleans as 0 and 1** | Chosen. It is in `assignment.rs`, and is applied to each leaf of a nested value |

A fraction is still cut or rounded, and a timestamp still loses its time in a DATE. Those are SQL's own rules.

## A file's text

| Option | Outcome |
|---|---|
| Infer the column as text if it is stored as text | Not built. A column has one type whatever the statement does, and the same statement may also compare it |
| Always refuse | Not built. Raw tables of strings are the usual first step of a pipeline |
| Store what LIKE gets | Not built. That is trimmed, and `NA` is NULL, so one word in the column would still change what its other rows store |
| **Store what `types=NAME:VARCHAR` reads** | Chosen. Every inferred column can be scanned a second time as text, and pruning drops the one that is not needed |

A group's key, an aggregate, and a part of an array or a struct have no text. Storing those as text is refused for every type that has several spellings, whatever the sample shows.
Judging by the sample would refuse less, but a later `1.50` would then be stored as `1.5`. Whole numbers and standard dates have one spelling, and the scan already fails
at a later date in another.
