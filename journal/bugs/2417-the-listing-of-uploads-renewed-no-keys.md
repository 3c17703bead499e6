# The listing of open uploads renewed no keys

Bug 2417, found by an independent model tester of object stores.

**How it showed.** An export exited with 2 if a role's keys expired just before it.

**Cause.** That request was a signed URL, sent through a client of its own.

**Fix.** It is signed in its headers, and goes through the layers that renew keys, learn regions and time out silence.

**Test.** `an_export_goes_on_if_the_keys_expire_as_it_lists_uploads` in `tools/reproductions/s3_protocol.py`.

**Cost.** None.
