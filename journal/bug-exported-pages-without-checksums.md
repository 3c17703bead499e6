# A bit that flipped in a staged export was published, and nothing could notice

Bug 53 of the audit of `bdc434ae`.

**How it showed.** A byte of a staged file was changed. The export and the reading of it both exited with 0, and the sum was wrong.

**Cause.** The Parquet library writes no page checksums, and the client checks only the size of a staged file.

**Fix.** The writer adds a CRC-32 to the header of each page, which Tidewater's reader already verifies. That also covers damage after the export.
Parquet has no checksum for headers or for the footer, and a file that `table put` stored byte for byte keeps what it came with. Reading those back
before publishing needs a checksum in the outcome of an export task, which is a versioned format, and is not done.

**Test.** `a_bit_that_flips_in_an_exported_page_is_noticed` in `crates/programs/cli/tests/storage/publishing.rs`.

**Cost.** Up to six bytes for each page, and one CRC-32 over every page that is written or read, in saved tables too. The time was not measured. Any
Parquet reader can read the files, including that of 0.2.0.
