# Through a catalog service, dropping or sweeping a copy of a table deleted the original's files

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCopyThatACatalogServiceKnowsNeverTouchesItsOriginal`

**How it showed.** A table's folder was copied, and a stand-in for Glue named the copy's version. `DROP TABLE` emptied the original's folder, and `remove_orphan_files` ran on that folder too.

**Cause.** A version says where its table is, and that of a copy still says where the original is. Only a catalog without a service checked for that.

**Fix.** A table whose current version is neither in its folder nor under its `write.metadata.path` is a copy. It can be read, its drop deletes nothing, and every change to it is refused, as is `CREATE OR REPLACE`. A change would write a version into the original's folder, after which nothing would tell the two apart. That remains so for two entries of a service that name versions in the very same folder.

**Cost.** Each change asks the service for the table once more. A dropped copy leaves its files.

**Second look.** By reading, a table that was renamed, was given a new location, or has `write.metadata.path` is not taken for a copy. A copy that lies inside its original's own folder [was not recognised](copy-inside-its-original-destroyed-it.md).
