# A link that is swapped in while a node makes a folder can get an empty folder made outside the catalog

- **Area:** access
- **Class:** HOLE
- **State:** open
- **Reproduction:** none
- **Test:** `LakeFolderTest.aLinkThatIsSwappedInDuringAWriteGetsNoFolder`
- **Known issue:** Someone who can write to an attached shared folder can, by swapping a symbolic link in at the right instant, make a node create an empty folder outside it. No file can be read, written or deleted that way.

**How it showed.** The test opens a table's folder, replaces it by a link, and lets the write go on. The folder `data` appears where the link leads. No file is written there, since files are opened from the folder's descriptor.

**Cause.** Java can make a folder only by its path.

**Fix.** None yet. Making the folder elsewhere and moving it in by descriptors would replace an empty folder that another writer of the same statement has just opened. The system call `mkdirat` would do, but Java does not give out a folder's descriptor.

**Cost.** None.
