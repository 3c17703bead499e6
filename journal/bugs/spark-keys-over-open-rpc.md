# The Spark plug-in sent keys over an open RPC

Bug 880. 0.3.0 has it. Found by the review of 0.3.0.

**How it showed.** By reading: the driver gave `node.pem` to whoever asked, unencrypted.

**Cause.** Spark's RPC is neither authenticated nor encrypted by default.

**Fix.** Keys are sent only if it is both, and otherwise no workers start. A local master's worker gets them within the process. A key exchange of our own would not do, since without a shared secret the driver cannot tell an executor from a stranger.

**Test.** `test_no_keys_are_sent_over_an_open_rpc` in `spark/tests/test_embedded_workers.py`.

**Cost.** On a Spark cluster with default settings, Spark runs every aggregation until its RPC is secured.
