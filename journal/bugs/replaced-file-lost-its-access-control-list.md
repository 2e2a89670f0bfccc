# An unload or an export over a file with an access control list opened it to the file's group

- **Area:** files
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OutputFileTest.aFileKeepsItsAccessControlList`

**How it showed.** By reading, and then in the test. A file that only its owner and one more user might read came back without its list, which leaves it open to its group.

**Cause.** Java cannot see such a list, and reports its mask as the group's permissions, which `OutputFile` copied.

**Fix.** `AccessControlList` reads and writes the list by system calls, and the new file gets it before any contents. If the file cannot get the old one's group, it is for its owner alone. A file that had no list also no longer gains its folder's default one. Those two cases were not run. The lists of NFS 4 are still not copied.

**Cost.** Two system calls for each file that is replaced.

**Second look.** A run replaced a file without a list in a folder that has a default one, and a listed file whose name is not ASCII; each came back as it had been. By reading, a file system without lists passes, and the numbers of the errors are the same on x86 and ARM, but on another system than Linux, which Weft does not support, no file can be replaced now.
