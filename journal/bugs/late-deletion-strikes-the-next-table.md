# A request of a drop that reached S3 only after the drop had ended deleted a file of the next table of that name

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aDeletionThatArrivesAfterItsDropHasEndedSparesTheNextTable`, `StoreAnswersTest`

**How it showed.** By reading, and then in the test, for a folder of Parquet. The connection broke under the request that deletes the manifest, the S3 client repeated it, and the drop ended well. The first request arrived after the next table was confirmed, which then gave an error that asked for its files to be renamed. For Iceberg, the next table was confirmed while a deletion of `v1.metadata.json` was still on its way.

**Cause.** [A drop's marker](slow-drop-took-the-next-folders-manifest.md) covers a paused gateway, but went when the drop ended, and the S3 client does not tell its caller that it has given an attempt up.

**Fix.** `UnsettledWrites` sees each attempt to write or delete that the S3 client makes under a marker. If one got no answer, or a server's error other than the store's own plea to slow down, the marker stays, however the change ends. A request that is on its way is then like a paused gateway: the next folder of Parquet gets [a spare manifest](dead-drop-left-a-marker-to-delete-by-hand.md), and no Iceberg table is made. This asks nothing new of the store.

The same covers withdrawals, the deletion of many files in one request, and a commit to an Iceberg table, whose late version would have become the next table's latest. These cousins share the code. `ChangeMarkersTest` tries each kind of request, but no test delivers one of them late.

Two other ways were thought through. A spare manifest for every folder does nothing for Iceberg. `If-Match` on a deletion is safe only where the store honours it, and does nothing against a late commit.

**Cost.** Availability. A broken connection or a server's error during a commit to an Iceberg table on S3, or during its drop, leaves a marker, and so may a cancellation in the middle of such a request. The table works as before, but after its drop [the name is refused](dead-change-blocks-an-iceberg-tables-name.md) until that file is deleted by hand. Before, only a gateway's death did that. A folder of Parquet merely keeps the empty file. A creation has no marker, so by reading its late request can still [bring back a dropped table without its files](unconfirmed-table-outlives-its-gateway.md); it overwrites nothing.

**Second look.** It was only read: for a commit or a deletion that another thread sends, for a withdrawal within a commit, which has a marker of its own, and for a drop that would delete a marker which has stayed. None was found.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
