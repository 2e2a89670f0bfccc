# A request of a drop that reaches S3 only after the drop has ended deletes a file of the next table of that name

- **Area:** files
- **Class:** LOSS
- **State:** open
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aDeletionThatArrivesAfterItsDropHasEndedSparesTheNextTable`
- **Known issue:** If the network delays a request of `DROP TABLE` to S3 until a new table of that name has been made, it deletes that table's `_weft_files.json` or one of its Iceberg versions; the files of rows stay. After a drop that met network trouble, wait a few minutes before you use the name again.

**How it showed.** By reading, and then in the test, for a folder of Parquet. The connection breaks under the request that deletes the manifest, the S3 client repeats it, and the drop ends well. The first request arrives after the next table is confirmed, which then gives an error that asks for its files to be renamed. Iceberg's `v1.metadata.json` is open to the same by reading.

**Cause.** [A drop's marker](slow-drop-took-the-next-folders-manifest.md) covers a paused gateway, but goes when the drop ends, and the S3 client does not say that it has given a request up.

**Fix.** None was tried, and two are left to try. Every folder of Parquet could have [a spare manifest](dead-drop-left-a-marker-to-delete-by-hand.md), which changes what each of them holds and does nothing for Iceberg. A deletion could name the contents that it expects, with `If-Match`, which Trino's file system does not offer.

**Cost.** None.
