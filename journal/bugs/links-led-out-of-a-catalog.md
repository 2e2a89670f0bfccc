# A symbolic link in a shared folder let a catalog read and delete a node's own files

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** E17, which holds now
- **Test:** `OtherPeoplesFilesTest.noLinkLeadsOutOfACatalog`, `LakeFolderTest.aLinkIsNeitherReadNorWrittenNorDeletedThrough`, `LakeFolderTest.aLocationThatIsSwappedForALinkIsRefused`

**How it showed.** A user with `SELECT` read the cluster's secret in an error, and dropping a planted table deleted a file outside the catalog.

**Cause.** Only the spelling of a path was checked.

**Fix.** `SharedFileSystem` opens each folder from the descriptor of the one above it and follows no link, so a link that is planted between a check and its use leads nowhere either. It refuses pipes and devices too, and a location that has come to lead elsewhere since the node opened it. Tried: a version and a manifest as links, a linked `data` folder, a linked table folder, and metadata that names files behind a link. Java can make a folder or a hard link only by its path, so a link that is swapped in at that very moment can still get an empty folder made outside.

**Cost.** No link below a location is followed, even one that stays inside it. The node must be allowed to list each folder on a file's path. A location that is itself a link must be attached again when that link changes.

**Second look.** Each use of a path in `SharedFileSystem` was read. A link that is swapped in was tried, and [still gets an empty folder](swapped-link-gets-an-empty-folder.md).
