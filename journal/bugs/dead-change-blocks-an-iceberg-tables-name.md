# A gateway that dies while it changes an Iceberg table in a folder blocks that name once the table is dropped

- **Area:** files
- **Class:** PROMISE
- **State:** open
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.norDoesWhatOneLeftInAnIcebergTable`
- **Known issue:** If a gateway dies, or loses a request to S3, while it changes or drops an Iceberg table in an attached folder, a new table of that name is refused after the drop. Wait 15 minutes, and delete the empty file that the error names.

**How it showed.** The test puts the marker that such a gateway leaves into the table's folder. The table can be dropped, but not made again.

**Cause.** A dead gateway cannot be told from a paused one, which may yet write or delete a version. The same holds for [a request that got no answer](late-deletion-strikes-the-next-table.md). The next table's versions have the same names.

**Fix.** None. [A spare manifest](dead-drop-left-a-marker-to-delete-by-hand.md) does not carry over, since other programs find an Iceberg table by the names of its versions, and a late commit adds a version where a late drop only takes one away.

**Cost.** None.
