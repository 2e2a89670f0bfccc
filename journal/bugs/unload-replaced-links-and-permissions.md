# weft unload replaced a symbolic link by a file, and reset a file's permissions

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `UnloadTest.aFileKeepsItsLinksAndItsPermissions`

**How it showed.** The link's target kept the old rows.

**Cause.** The new file was renamed over the name that the user gave.

**Fix.** It is renamed over the link's target, with that file's permissions. Names such as `/dev/stdout` are written to and never replaced, which has no test.

**Cost.** None.

**Second look.** Tried by hand, a link whose target did not exist yet was still replaced by the new file. Such a link is now followed too, which `UnloadTest.aLinkToAFileThatIsStillToBeMadeIsKept` shows.
