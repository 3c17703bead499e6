# A folder that a path left through `..` gave its value to a column

Bug 420, found while checking the fixes for 0.2.1.

**How it showed.** In the working folder `day=9`, the table `../t` had `day` = 9 in each file that lacked that column, where it should be NULL. The path `day=9/../t` gained a column `day`.

**Cause.** A relative path is joined to the working folder, and every name in the result was taken for a folder around the file.

**Fix.** `..` removes the name before it.

**Test.** `a_folder_that_the_path_leaves_again_is_no_partition` in `crates/data/datasource/tests/formats/listing.rs`.

**Cost.** None. A worker of 0.2.0 still reads such a path in the old way.
