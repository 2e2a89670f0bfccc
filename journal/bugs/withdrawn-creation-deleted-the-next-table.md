# A creation that was paused while it withdrew its commit could delete the next Iceberg table of that name

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCreationWhoseFilesWereDeletedIsNeverSeen`

**How it showed.** A `CREATE TABLE AS` was held at the request that deletes the version which it could not confirm. The table was dropped, and a new one was confirmed whose only version has the name that the held request deletes.

**Cause.** A commit to an existing table has a marker of `ChangeMarkers` until its last step, but a creation had none.

**Fix.** Every withdrawal has a marker from before it checks whose version it is until after the deletion. A creation is also confirmed only if its version is still there after it has looked for markers.

**Cost.** A creation reads its version once more. A gateway that dies in a withdrawal leaves a marker, as it does in a commit.

**Second look.** By reading, a next table either meets the marker and is not confirmed, or was there before it, and is then not taken for the withdrawer's own. Nothing was found.

**Since.** This fix is that of 19a2af73. [Pointers in the catalog and marks in the names of files](../iceberg-pointers.md) have replaced it, and the tests hold them to the same promise.
