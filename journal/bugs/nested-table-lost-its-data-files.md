# A search for orphans deleted the data files of another Iceberg table below its folder data

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aTableBelowAnothersDataKeepsItsFiles`

**How it showed.** After `remove_orphan_files` on `t`, a table in `t/data/kept` could not be read. `DROP TABLE` chose its files in the same way.

**Cause.** Any file at any depth below `data` counted as the table's if it had the name of an Iceberg writer's.

**Fix.** `TableFolder` leaves out every subfolder that has versions of its own, except for files that the table itself names.

**Cost.** None.

**Second look.** By reading, a table at any depth is spared, also one whose folder is `data` itself. One that has not yet committed its first version cannot be recognised.
