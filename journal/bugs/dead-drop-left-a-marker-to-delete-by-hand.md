# After a gateway died in dropping a folder of Parquet, no table of that name could be made until a file was deleted by hand

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aFolderOfParquetThatIsMadeDuringAnUnfinishedDropOutlivesIt`, `OtherPeoplesFilesTest.whatDeadGatewaysLeftInAFolderOfParquetBlocksNoStatement`

**How it showed.** The documents admitted it. In the tests a drop is held just before it deletes the manifest, or its marker is put into the folder, and `CREATE TABLE AS` was refused.

**Cause.** [The marker](slow-drop-took-the-next-folders-manifest.md) kept every new table out, because a dead gateway cannot be told from a paused one that will yet delete `_weft_files.json`.

**Fix.** The new table is made so that this deletion cannot harm it. A drop now lists the folder before it makes its marker, and afterwards goes on only if the table is still the one that it listed. So a creation that saw the marker before it wrote any file can lose nothing to that drop but the manifest. It commits as ever, and then writes a spare manifest under a name of its own in `_weft_spare`. Readers take either. A rival that commits under the freed name sees the spare and withdraws. A marker that came during the creation still keeps it from being confirmed, but the next attempt goes through. A drop also no longer takes the draft of a manifest, which a death in a commit leaves on a file system, for another program's file.

Two tests expected the refusal. They now expect that the table is made and outlives the held deletion. [Iceberg's markers](dead-change-blocks-an-iceberg-tables-name.md) still refuse.

**Cost.** A folder may have the new subfolder `_weft_spare`. Each statement lists that, and a creation lists the folder once more. The marker of a dead gateway stays. If the gateway was only paused, other programs see `_weft_files.json` vanish from the new table. If a rival's gateway then also dies before it withdraws, the table gives an error that names both manifests, until the rival's is deleted.

**Second look.** By reading, no pause or death of a drop, a rival or a withdrawal takes a confirmed table's rows. A rival whose storage fails while it withdraws leaves the same two manifests as one that dies. A deletion that reaches S3 only after its drop has ended was covered by no marker, which [is mended](late-deletion-strikes-the-next-table.md).

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
