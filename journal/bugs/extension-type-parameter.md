# A parameter of an extension type was taken for its integer

Bug 447.

**How it showed.** A true value of the type `arrow.bool8` came back from `SELECT ?` as the BIGINT 2.

**Cause.** Only the storage type of a parameter was looked at.

**Fix.** A parameter of an extension type that is stored as an integer is refused.

**Test.** `what_is_refused_says_why` in `crates/programs/cli/tests/flight/main.rs`.

**Cost.** Such a parameter must be cast by the client.
