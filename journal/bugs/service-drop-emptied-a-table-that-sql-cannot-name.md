# A drop through a REST catalog deleted the files of a table that stayed under a name which SQL cannot write

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on 6833e905
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.soDoesOneWhoseOtherNameCannotBeWrittenInSql`

**How it showed.** Another program registered `main.t` a second time, as `main.Kept`, `Archive.kept` or `main.archive.kept`. Dropping `main.t` deleted all the files.

**Cause.** [The search for other names](service-drop-destroyed-a-renamed-table.md) went by the connector's list, which has no nested namespaces and puts names into lower case. A table that was then not found counted as gone. The search for lodgers before `remove_orphan_files` used the same list.

**Fix.** `ListedTable` walks a REST catalog's own namespaces, and loads each table by the service's own name. Both searches use it. Glue and a Hive metastore keep the connector's list, since they have neither capitals nor nesting; no real one was tried. A namespace that is closed to Weft's keys is still passed over, and so are those below one whose service refuses to list them.

**Cost.** A drop or a search for orphans makes one more request for each namespace, and reads those further tables. If the service fails such a request, the drop leaves its files and the search is refused.

**Second look.** A table was registered a second time under eleven kinds of name, with capitals, dots, blanks, slashes or three levels of namespaces, in a plain catalog and in one that is set to nest namespaces and ignore case. Its files stayed each time and the search for orphans was refused, while a table without a second name lost all its files in a drop, as it should.
