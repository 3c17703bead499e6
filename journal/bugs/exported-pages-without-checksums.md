# A bit that flipped in a staged export was published, and nothing could notice

Bug 53 of the audit of `bdc434ae`.

**How it showed.** A byte of a staged file was changed. The export and the reading of it both exited with 0, and the sum was wrong.

**Cause.** The Parquet library writes no page checksums, and the client checks only the size of a staged file.

**Fix.** The writer adds a CRC-32 to the header of each page, which Tidewater's reader already verifies. That also covers damage after the export.

Parquet has no checksum for headers or for the footer, and a file that `table put` stored byte for byte keeps what it came with. So the writer of a
staged file also hashes all of its bytes, and the client reads each file back before it publishes. The hash is in the name of an empty file beside it,
so no versioned format changes. A file is not read back if a worker of 0.2.0 wrote it, if the client may not read it, or if it is an upload to S3,
which cannot be read before it is visible.

**Test.** `a_bit_that_flips_in_an_exported_page_is_noticed` in `crates/programs/cli/tests/storage/publishing.rs`, and
`a_staged_file_that_has_changed_anywhere_is_not_published` in `crates/programs/client/src/output/mod.rs`.

**Cost.** Up to six bytes for each page, and one CRC-32 over every page that is written or read, in saved tables too. The time was not measured. Any
Parquet reader can read the files, including that of 0.2.0.
The client reads all of an export to a file system once, from the storage, so its link now bounds the time of a large one: 100 GB take at least
80 s at 10 Gbit/s. Having the workers read the files back instead needs a new kind of task, which is a versioned format.
