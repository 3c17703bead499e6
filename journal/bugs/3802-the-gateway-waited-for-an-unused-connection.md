# The gateway waited for a connection that had not begun TLS

Bug 3802, found by a model that followed up the testers' leads.

**How it showed.** It took its whole grace period of 10 s to exit.

**Cause.** Only connections that were being served heard of the stop.

**Fix.** A handshake ends at the stop too. We first blamed the wait for the first byte, but that test passed without the fix: the runtime takes a new connection for readable.

**Test.** `the_gateway_stops_without_waiting_for_a_connection_that_has_not_begun_tls` in `tools/reproductions/monitoring.py`.

**Cost.** None.
