# `--replace-partitions` doubled a partition whose folder spelled its value in another way

Bug 20 of the audit of `bdc434ae`.

**How it showed.** Writing month 1 over `month=01`, or a timestamp over a folder of pyarrow, exited with 0 and left the old rows next to the new.

**Cause.** The values of folders were compared as text.

**Fix.** Each value is parsed exactly, in the type of the result's column, and existing folders are reused at every level. Strings are still compared
as text.

**Test.** `a_partition_is_replaced_however_its_folder_spells_its_value` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** A table is refused if one of its folders names no value of the column's type, or if two name the same one.
