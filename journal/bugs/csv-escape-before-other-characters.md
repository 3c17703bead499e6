# The CSV escape removed other backslashes too

Bug 79 of the audit of `bdc434ae`.

**How it showed.** With `escape=\`, the field `"C:\temp"` was read as `C:temp`.

**Cause.** `csv_core` drops its escape character before any byte.

**Fix.** The parser is given its input up to each escape character. If neither a quote nor another escape follows, it is given a second one,
so that one is kept.

**Test.** `an_escape_character_that_escapes_nothing_is_kept` in `crates/data/datasource/tests/formats/csv_options.rs`.

**Cost.** With `escape`, each line is searched once more. The fix is in the workers.
