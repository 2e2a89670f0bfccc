# One flipped bit, or one zeroed sector, silently cut a single gateway's log

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B3, which holds now
- **Test:** `LoneGatewayTest.aLogThatLacksAConfirmedChangeStopsItUntilTheOperatorAcceptsTheDamage`, `GatewayDiskTest.logsThatAreAllCutWaitForTheOperator`

**How it showed.** The gateway served an older catalog, and the files of the lost changes were deleted.

**Cause.** Ratis takes a length that points past the file's end, and a zeroed header, for an unfinished write.

**Fix.** `ConfirmedMark` records how far the log is committed, after the log is synced and before anyone hears of the change. The only gateway refuses a log that ends before the mark, and touches nothing. Without a mark, as in an older folder, it refuses any damage that could hide an entry.
The cousins were a vanished segment, and the same damage on all of three gateways. Those tell each other their marks, and wait for `weft recover` if no log reaches one.

**Cost.** A new file, `cluster/raft/confirmed`. The only gateway of a cluster makes two syncs for each batch of commits in place of one; that was not measured. Several gateways write the mark without a sync, so after a loss of power it may be behind.

**Second look.** By reading Ratis's source, a commit never passes the flushed log, so the mark cannot refuse a sound folder.
