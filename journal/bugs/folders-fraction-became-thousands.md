# With decimal commas in the files, the folder `rate=1.125` gave 1125 beside `rate=0.5`

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of loading, which compared the build with 377fade0
- **Reproduction:** none
- **Test:** `LoadTest.foldersThatShowADecimalPointKeepItBesideFilesWithCommas`

**How it showed.** With `--decimal-mark comma`, these two folders gave 1125 and 0.5. No release had this.

**Cause.** Each folder's value was read with the files' mark if it could be, and else with a point.

**Fix.** If one value of a column shows the point, the folders are all read with it.

**Cost.** None.

**Second look.** None yet.
