# A flipped bit in a client's temporary file reached an output

Bug 1127, found by an independent model tester of recorded histories.

**How it showed.** The export of a tiny statement exited with 0, and its file was damaged.

**Cause.** A tiny statement collects its rows in a file on the client, which was copied on unchecked. [Bug 1126](unchecked-temporary-files-of-exports.md) is the same mistake on a worker.

**Fix.** The file is hashed as it is written, and the client reads it once more before it publishes.

**Test.** `a_flipped_bit_in_the_clients_temporary_file_is_not_exported` in `tools/reproductions/output.py`.

**Cost.** One more read of a tiny result.
