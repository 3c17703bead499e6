# A wrong spill store exited with 1

Bug 2209, found by an independent model tester of the operator's tools.

**How it showed.** systemd restarted the worker every second for ever. `TIDEWATER_WRITE_THROUGH=false` was refused without a store, too.

**Cause.** The command turned every error of the worker into a fault. The switch required a store whenever it was set, to any value.

**Fix.** A wrong setting keeps its kind, and so do keys that the bucket refuses. A folder that is missing or unwritable still exits with 1, since it may be a mount that is late. A refusal for a skewed clock or an expired token is an outage, since a machine that has just booted meets those. `TIDEWATER_PATHS_IN_SQL=false` had the switch's mistake too.

**Test.** `a_wrong_spill_store_setting_exits_with_2` in `tools/reproductions/spill_store.py`.

**Cost.** A worker whose keys were refused stays down under systemd until an operator starts it. So does one that listens on every address without `--advertise`.
