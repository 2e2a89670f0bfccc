# `system.lost_files` counted a lost manifest's deleted rows, and some rows twice

- **Area:** tables
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second reader's trials of deleted rows
- **Test:** `RacingChangesTest.lostManifestsCountTheRowsThatAWriteOffTakes`, `RacingChangesTest.rowsAreWrittenOffIfItIsNoLongerKnownWhichOfThemLive`

**How it showed.** The `row_count` of a lost manifest was larger than what `WRITE OFF LOST FILES` then gave up.

**Cause.** A manifest's entry counts the rows that were written below it. Deleted rows are listed by their files, and only the manifest said which files were its own.
Reading the code showed more of the kind: a lost file whose bitmaps were lost too counted twice, and each lost layer counted the whole table.

**Fix.** The table's live rows are known, and so are those of every file that can still be reached. The rest lie below the lost manifests. `LostRows` counts each row once, so a table's counts add up to what a write-off takes.

**Cost.** If several manifests are lost and deleted rows lie below some of them, nothing that is left says below which. The first then has the count of all, and the others have NULL. A write-off takes them together anyway.
Shares in proportion would have the same sum, but each would be a guess.
