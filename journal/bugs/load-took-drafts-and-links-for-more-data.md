# A load of a folder took the draft of a killed unload for data

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 377fade0 (W8)
- **Reproduction:** W8
- **Test:** `UnloadTest.theDraftOfAKilledUnloadIsHiddenUntilTheNextRemovesIt`, `LoadTest.aFolderGivesNoFileTwiceAndNoBadRows`

**How it showed.** After an unload was killed and run again, its folder loaded with 3,242,983 rows for 3,000,000. A link to a file beside it gave that file's rows twice too.

**Cause.** The draft's name was not hidden, and nothing compared the files of a load.

**Fix.** A draft's name begins with a dot, and the next command that writes the same file removes the drafts of processes that have ended. A load refuses to take one file twice, and a folder that holds a file of bad rows.

**Cost.** If two machines write the same file of a shared folder at once, one may remove the other's draft, and that command fails.

**Second look.** None yet.
