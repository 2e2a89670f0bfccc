# An unload or an export opened the file that it replaced to another group

- **Area:** files
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `UnloadTest.aFileIsNotOpenedToAnotherGroup`

**How it showed.** A file that only one group might read came back with the same permissions, but for the writer's own group. The test shows it only for a user who can give a file a second group.

**Cause.** `OutputFile` copied the permissions and not the group.

**Fix.** The new file gets the old one's group first. If the user may not give it that, and the group's rights differ from everyone's, the file is for its owner alone; that case was not run.

**Cost.** None.

**Second look.** By reading, the group and the permissions hold. The old file's access control list [was lost](replaced-file-lost-its-access-control-list.md), which is mended.
