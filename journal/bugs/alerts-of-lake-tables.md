# Alerts for lake tables were missing or misnamed

Bug 1021, found by the model that fixed the gateway and the clients.

**How it showed.** From reading: a change through the gateway had no destination, and an Iceberg table's alert was named like a folder in its client's working folder. A write from elsewhere could not end it.

**Cause.** Only the command set a lake table as the destination, and it took every name for a path.

**Fix.** Both use one function, which names an Iceberg table by its catalog.

**Test.** `the_page_describes_changes_to_every_kind_of_table` in `tools/reproductions/page.py`.

**Cost.** None.
