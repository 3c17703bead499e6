# A retry that was refused blamed its input

Bug 349, found by reading the messages of retries.

**How it showed.** A retry with a request id, of a statement that is now refused, said that its input "can no longer be read", although it could.

**Cause.** A statement that cannot be planned has the same fingerprint as one whose files cannot be read.

**Fix.** The message names both possibilities. It follows the error itself, as before.

**Test.** `a_retry_that_is_refused_does_not_blame_a_readable_input` in `crates/programs/cli/tests/commands/request_ids.rs`.

**Cost.** None.
