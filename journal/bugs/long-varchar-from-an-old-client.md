# An old client's long VARCHAR blocked every change

Bug 1276, found by an independent model tester of the operator's tools.

**How it showed.** A DELETE failed on a value that it only carried over.

**Cause.** Only new clients check lengths.

**Fix.** That of [bug 1103](char-padding-seen-by-old-clients.md).

**Test.** `a_delete_works_although_an_older_client_stored_a_long_varchar` in `tools/reproductions/passed_values.py`.

**Cost.** None.
