# An explicit list counted a file twice if it spelled its path in two ways

Found while checking the fixes for 0.2.1.

**How it showed.** A list with `a.parquet` and `./a.parquet`, or with a symbolic link to a listed file, gave every row of that file twice.

**Cause.** The list compared the text of its paths, while folders and globs compare canonical paths.

**Fix.** The list compares canonical paths too, and is refused if two are equal. Each path is checked against the allowed paths before it is
resolved. At first it was resolved before, so the error told a restricted caller whether any file exists.

**Test.** `an_explicit_list_may_not_reach_a_file_by_two_paths` and `an_explicit_list_does_not_show_whether_a_file_outside_the_allowed_paths_exists` in
`crates/data/datasource/tests/formats/schemas.rs`.

**Cost.** The client resolves the links in each listed local path.
