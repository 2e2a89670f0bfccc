# A drop through a service deleted a table that was renamed during its search

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U18, which holds now
- **Test:** `ServedTablesTest.aDropSparesATableThatIsRenamedBeforeItAndAgainDuringItsSearch`

**How it showed.** The table was still listed, and had lost its files.

**Cause.** [The search for other names](service-drop-destroyed-a-renamed-table.md) took a name that had vanished for a table that was gone.

**Fix.** `TableCensus` reads the service's tables until a reading shows nothing new, and deletes nothing after five. [A later fix](drop-deleted-a-table-behind-a-closed-schema.md) covers schemas that are closed to Weft's keys.

**Cost.** Every table of the service is read at least twice.
