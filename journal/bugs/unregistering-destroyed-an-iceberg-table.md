# unregister_table deleted every version of an Iceberg table in a folder

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E2, which holds now
- **Test:** `OtherPeoplesFilesTest.whatIsNotOfferedIsRefusedBeforeItTouchesAFile`

**How it showed.** The procedure promises to delete nothing, but afterwards no program could read the table.

**Cause.** The folder's metastore could not tell this call from a drop, and a folder has no register apart from the files.

**Fix.** A folder offers only the procedures in `FolderChanges`, which stay within one table. A folder of Parquet offers none. The test fails at this statement once it is offered again and the folder's metastore drops tables, as it used to.

**Cost.** `register_table`, `unregister_table`, `add_files` and `add_files_from_table` are unknown in a folder. None of them could work there.

**Second look.** A tester read against its cousins, and its test was run again; nothing was found.
