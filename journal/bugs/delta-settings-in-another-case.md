# Delta settings that were spelled `True` or `Name` were ignored

Bug 46 of the audit of `bdc434ae`.

**How it showed.** Spark read the new rows of a table with `delta.columnMapping.mode=Name` as NULLs, and partitions of a table with
`delta.appendOnly=TRUE` were replaced.

**Cause.** Spark accepts any case. The kernel parses only lower case, and takes any other value for a setting that is absent.

**Fix.** A write is refused if the kernel could not parse a setting that affects it, unless the value is `false` or `none` in some case. The reader
does the same for column mapping.

**Test.** `a_delta_setting_in_another_case_is_not_ignored` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Such tables are refused until the setting is in lower case.
