# After a restore past a lost version, the gap in a model's history stayed if the disks returned only after that version had expired

- **Area:** store
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `LostDisksTest.aRestorePastALostVersionNamesTheGapInTheHistory`, `LossHistoryTest.aVersionKeepsAliveWhatWouldFillTheGapInItsHistory`, `StoreNodeTest.anExcerptOfALostManifestSparesWhatMayBeInItAndNoOtherFile`, `StoreNodeTest.aManifestIsKeptWholeUntilOnlyAnExcerptOfItIsWanted`

**How it showed.** By reading, and then in the second test. Weights were not affected, and reading the gap was an error, never fewer rows.

**Cause.** [The gap](restore-past-a-lost-version-shortened-the-history.md) named the lost manifest without listing it, so it was collected once its own version had expired, with the files of losses under it.
Listing it would have stopped the collection of every older file for as long as the model lives, since nobody knows what a lost manifest lists.

**Fix.** A manifest may now want only a `ManifestExcerpt` of a child, which describes the wanted files by their sizes. A history asks for files of whole losses, 20 bytes each, with no more losses than the version had iterations, and for manifests, which fill earlier gaps.
While the child is lost, the collector spares older files of that description and no others. Once it is back, the collector keeps those that it lists, and not the version's weights.
A backup leaves the gap out and says so while the manifest is lost, and takes the manifest and its losses, without weights, once it is back. An earlier backup that has the last copy keeps it. The first test goes through all of that, and restores the backup. A gap within a gap was only read.
With the manifest unlisted again, the first test fails at its check of the backup. The third fails if the collector spares nothing for the excerpt, and both of the store's if it keeps the whole.

Recording the segments in each version's catalog entry would have been exact, but would not help the versions of older releases, and would lengthen every commit.

**Cost.** While the manifest is lost, `weft status` counts it, as it does any lost stretch of a history, now until the model is dropped. For that long, older manifests and about one in twenty of the older small files are not collected ("older" moves up to the model's kept versions with each new leader), a drain of a node that shares the file waits,
and new files [avoid depending on nodes that replaced a disk](writes-on-nodes-without-their-disks-were-lost.md). A manifest with an excerpt has a layout of its own, and its JSON in a backup gains the field `excerpts`. All other manifests are as they were.

**Second look.** The collector was read with an excerpt that is unread, nested, also wanted whole, merged and moved by a drain, and no way to delete a live file was found. Backups had [a new bug](lost-version-that-filled-a-gap-failed-backups.md), which is fixed.
