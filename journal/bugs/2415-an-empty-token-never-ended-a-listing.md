# An empty token never ended a listing

Bug 2415, found by an independent model tester of object stores.

**How it showed.** No plain folder could be read from a store that writes an empty NextContinuationToken on its last page.

**Cause.** Any token was followed, whatever IsTruncated said.

**Fix.** A page that says that it is the last one ends the listing.

**Test.** `an_empty_token_on_the_last_page_ends_a_listing` in `tools/reproductions/s3_protocol.py`.

**Cost.** None.
