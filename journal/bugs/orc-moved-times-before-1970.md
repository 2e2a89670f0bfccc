# An Iceberg table of ORC moved some times before 1970 by a second

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on a84f818c
- **Reproduction:** none
- **Test:** `IcebergFiltersTest.orcKeepsATimeBefore1970OrRefusesIt`

**How it showed.** `1965-05-05 12:00:00.000500 UTC` came back a second early. `1969-12-31 23:59:59.5` came back a second late, with or without a zone.

**Cause.** ORC rounds a time's seconds towards 1970, and its reader takes one off again if there is a fraction. Trino's writer of instants saw only whole milliseconds as a fraction, and its reader any. In the last second of 1969 the seconds become zero, and the sign is lost.

**Fix.** The reader of instants follows the writer, so files that exist are read rightly too. A time that would come back as another is refused. Files of other writers were not tried. The cure is among [the connectors' mends](../../sql/trino/README.md#the-connectors-for-attached-catalogs). It applies to a catalog service too, but its test uses a folder.

**Cost.** ORC refuses the last second of 1969, and a `timestamp(9)` before 1970 whose fraction is below a microsecond. Those that were stored earlier stay wrong.

**Second look.** A tester read the fix, and ran random writes and filters of ORC tables with times before 1970. Each time came back as written or was refused. Files of other writers were not tried.
