# The Spark plug-in took the user's dialect

Bug 2631. It was found by an independent model tester, during the work on 0.4.1.

**How it showed.** With `TIDEWATER_DIALECT=spark` on the driver, each column was taken for a string of its name.

**Cause.** The plug-in writes the default dialect, but left the choice to the user's settings.

**Fix.** It passes `--dialect=tidewater`.

**Test.** `the_plugin_ignores_the_users_dialect` in `tools/reproductions/clients.py`.

**Cost.** None.
