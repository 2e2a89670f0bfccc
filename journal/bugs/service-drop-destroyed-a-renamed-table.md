# A drop through a catalog service deleted the files of a table that was renamed meanwhile

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableThatIsRenamedDuringADropOfItsNameKeepsItsFiles`, `OtherPeoplesFilesTest.aTableThatIsRegisteredTwiceOutlivesTheDropOfOneName`

**How it showed.** While `DROP TABLE t` listed the table's files, another client renamed `t` to `t_kept` and `t_next` to `t`. All three statements succeeded. The new `t` was gone from the service, and `t_kept` had lost all its files.
A table that was registered under two names lost its files when either was dropped, with no race at all.

**Cause.** It came with [the fix that has Weft delete a served table's files itself](catalog-service-deletes-foreign-files.md). The files were those of the table that had the name at first, but a service forgets whichever has the name when the request arrives.

**Fix.** `ServedTables` looks at the name again just before it sends the drop, and refuses if another table has it. That leaves one request's time, or a pause of the gateway. So after the drop it reads the description of every table that the service lists,
and deletes no file of a table whose UUID is still among them. If it cannot read one, the files stay too.
We did not rename the table to a unique name first, since some services cannot rename, and Glue's rename is two requests. By reading, a table that is renamed once in that last moment and again during the search, or into a schema that is closed to Weft's keys, is still missed.

**Cost.** A drop reads every table of the service, eight at a time, which takes a while if there are thousands. `DROP SCHEMA ... CASCADE` does so once. While any listed table is damaged, drops free no space.
If files stay for that reason, or because they cannot be deleted, the statement succeeds, and only the gateway's log says so.

**Second look.** The first case now holds, and a table that was also registered in another schema kept its files. It lost them if its second name or schema had a capital, or lay in a nested namespace, unless the catalog was attached with the settings that show such names. That [is fixed](service-drop-emptied-a-table-that-sql-cannot-name.md).
