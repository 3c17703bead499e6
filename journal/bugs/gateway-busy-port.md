# A gateway whose port was busy stayed down

Bug 1024, found by an independent model tester of release 0.3.0, as a lead.

**How it showed.** It exited with 2, on which its systemd unit does not restart.

**Cause.** Every failure to listen counted as a wrong setting.

**Fix.** A port in use gives exit code 3.

**Test.** `a_gateway_whose_port_is_busy_may_be_restarted` in `tools/reproductions/monitoring.py`.

**Cost.** None.
