# One type for each column of a text file

**The problem.** [The first analysis of uses](uses-of-text-columns.md) read a column as text if the statement parsed it, and the fix of bug 769 gave
types to the strings in JSON arrays. Each needed special cases, and those caused bugs 916, 922, 927, 961, 964, 967, 1100, 1101, 1104 and 1108.
The analysis followed whole columns through two plans, and guessed from the names of fields which part of an array a use concerned.

**The model.**

1. A column that has values has one type, from its data and its options. A statement can be refused, but cannot change how a value is read.
2. A scan also offers the column's text, and a function that takes text gets that. Pruning drops whichever of the two is unused.
   The registry's parameters say which functions take text. A local notation [can only be parsed](bugs/search-with-two-possible-texts.md).
3. Strings inside JSON arrays are text, as in 0.3.0. Only standard dates and times are typed there.
4. One pass over one typed plan traces each leaf of each needed value to the scanned leaves. Lowering leaves notes for what it would erase.

**The options.** None was timed, since they differ in their answers.

| Option | Why not |
|---|---|
| Every JSON string is text | The manual of 0.3.0 promises numbers for BigQuery's quoted integers, and timestamps. `sum` of text is an error, and `max` is wrong |
| Strings in structs are text too | `parcel.grams` was a number in 0.3.0, so a stored copy would disagree with the file again (769) |
| Times in arrays are text | 0.3.0 typed them, and times with different offsets would sort wrongly |
| Order the strings of arrays without a word, as Spark does | The largest of `"9"` and `"100"` would be 9 in an array, and 100 in a column |
| Refuse every use of a typed column as text | `strptime(day, '%m/%d/%Y')` would work until the 13th of a month, when the column becomes a DATE |
| Give `concat` and the hashes the file's text too | Stored surrogate keys would silently change |
| Give a group's key a text | Two spellings of one date would be two groups, or one would be picked |
| A prefix for the name of the second read | A worker of 0.3.0 takes it for a missing column (1104). It does read one name in two types |

**A wrong guess.** The earlier entry said that the typed plan alone cannot show the uses, and that a hidden column would have to pass through
every subquery. Six kinds of note are enough for the first. And no operator drops columns, so only a union, a copied CTE and a MERGE's stored source need code for the second.

**Measured.** We compared 80 statements with the previous build and with 0.3.0. Where both builds answer, they differ only in the strings of arrays.
With the trace turned on for Parquet tables too, the `slt` and `differential` suites passed.
The code did not shrink: the crates' sources grew by about 250 lines, including the fixes of bugs 957 and 1241.

**Cost.** `substr(max(seen), 1, 10)` of ISO timestamps, and an order or an `any_value` of quoted numbers in an array, need a cast or `types`.
A MERGE that stores a source of text files also stores the texts of its inferred columns.

**What still depends on the statement.** A column with no values takes the type that the statement needs, which changes no value.
A name in the statement can show that a first line is a header, as the manual of 0.3.0 promises.
