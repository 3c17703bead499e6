# An unrelated statement ended the alert of an unconfirmed write

Bug 2520, found by an independent model tester of the web page.

**How it showed.** A later failure on the table, or any INSERT, removed the alert and its advice to repeat the request.

**Cause.** There was one alert for each destination, and any write ended it.

**Fix.** The alert of an unknown outcome belongs to its request. It stays beside others until that request succeeds, fails for certain, or is dismissed.

**Test.** `the_alert_of_an_unconfirmed_write_stays_until_its_own_request_is_settled` in `crates/control/control/tests/scenarios/statements.rs`.

**Cost.** A killed write without a request id needs `job cancel` or `job dismiss`, even after it has been run again.
