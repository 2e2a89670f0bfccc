# `expire_snapshots` deleted files that its table still needed

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of 377fade0
- **Reproduction:** U11 and U12, which hold now
- **Test:** `StoreFaultsTest.aStatementLeavesItsTableAsItWasOrAsItShouldBe`, `ServedTablesTest.anExpirySparesAFileThatWasDeletedAndAddedAgain`, `ServedTablesTest.anExpirySparesTheFilesOfASecondNameOfItsTable`

**How it showed.** After an outage of eleven seconds the statement succeeded, and the current manifests were gone. Without any fault, it deleted a file that had been removed and added again, and those of a second name of its table.

**Cause.** Iceberg's `IncrementalFileCleanup` suppresses a failure to read what stays, and deletes whatever an expired snapshot had removed.

**Fix.** `Expiry` takes the place of both of Iceberg's ways, [for these reasons](../whole-reads.md). It reads the table again after the commit, and frees only what nothing reaches. If a read fails, all files stay, and the gateway's log says so. Through a service it also asks what a drop asks: whether the table has another name, or has gone on in its folder.

**Cost.** An expiry reads every manifest that stays. Through a service it also lists the table's folder and reads every table, and frees nothing while one of those is damaged. What it leaves of Weft's files goes with `remove_orphan_files`.
