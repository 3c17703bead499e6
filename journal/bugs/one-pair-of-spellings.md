# One pair of names that differed in case made other columns NULL

Bug 75 of the audit of `bdc434ae`.

**How it showed.** If any file had both `x` and `X`, every other column was NULL in the files that spelled it differently. In a JSON line
after the sample, `ID` could replace the value of `id`.

**Cause.** One flag said for the whole table whether case mattered, and the JSON reader let the last matching key win.

**Fix.** Only a name that some file has in two spellings, and the fields below it, must be spelled exactly. A plan lists the other columns
of such a table in its existing column mapping, and those match in any case. In JSON the exact spelling wins.

**Test.** `two_spellings_in_one_file_affect_no_other_column` in `crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** The plan of such a table names all its columns. No format changes. Workers of 0.2.0 follow that mapping in Parquet, and ignore it
in text.

The same holds for the `columns` of an explicit list, which `two_spellings_in_an_explicit_list_affect_no_other_column` tests.
