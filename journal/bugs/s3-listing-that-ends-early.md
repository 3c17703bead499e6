# An S3 listing that ended early was taken as whole

Bug 82 of the audit of `bdc434ae`.

**How it showed.** After one error document with the status 200, or a truncated page with no token, the later files were left out, and a
Delta table was read at an old version.

**Cause.** `object_store` parses any XML as a listing, ignores `IsTruncated`, and stops when there is no continuation token.

**Fix.** A layer in the HTTP client checks every page, for Delta's kernel too. A page that is no listing is requested again, and a truncated
one with no token is an error, unless its caller reads only the first page and is told that there are more.

**Test.** `a_listing_that_ends_early_is_not_taken_as_whole` and `a_folder_above_a_table_needs_no_continuation_token` in `crates/programs/cli/tests/storage/refusals.rs`.

**Cost.** A store that has only the first version of the listing call fails any query that lists more than one page of a table.
