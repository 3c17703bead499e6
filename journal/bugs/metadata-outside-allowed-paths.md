# The gateway read a table's metadata outside its allowed paths

Bug 98 of the audit of `bdc434ae`.

**How it showed.** With `serve --allow-path`, whoever could write in a table's folder could link `_delta_log` to another table's. The
gateway then showed that table's columns and partition values.

**Cause.** Only data files went through the check. The Delta kernel, the Iceberg reader and the listings opened any path.

**Fix.** `AllowedPaths` is passed to all of them. The kernel gets an object store that checks each read and listing, and local files are
read through the descriptor that was checked. Iceberg's metadata, manifests and deletion vectors, a catalog in SQLite, a list of files and
its entries, and the folders and links of a listing or a glob are checked too.

**Test.** `the_gateway_reads_no_delta_log_outside_its_allowed_paths` and `the_gateway_reads_no_metadata_outside_its_allowed_paths` in
`tools/reproductions/security.py`.

**Cost.** A gateway with `--allow-path` now refuses a table whose list of files, SQLite catalog or metadata is outside those paths. One with
credentials or `--allow-path` makes a few more lookups for each folder, link and metadata file.
