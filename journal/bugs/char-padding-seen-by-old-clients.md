# A client of 0.3.0 saw the padding of a new table's CHAR(n)

Bug 1103, found by an independent model tester of SQL values.

**How it showed.** `DELETE … WHERE c = 'a'` from the old client left the row that a new one had inserted.

**Cause.** The new client declared a length that the old one does not know.

**Fix.** Until `cluster finalize`, which follows the upgrade of the clients, CREATE TABLE declares no lengths, as in 0.3.0.

**What failed.** Storing no padding. Saved results and uploaded files still had it, so a table had two spellings for good (bug 1275). That was reverted.

**Test.** `both_releases_of_the_client_agree_on_a_char` in `tools/reproductions/passed_values.py`.

**Cost.** A table that is created during the upgrade has plain strings.
