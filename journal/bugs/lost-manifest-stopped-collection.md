# One lost manifest stopped the collection of every file that was older than the leader

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B16, which holds now
- **Test:** `StoreNodeTest.aLostManifestProtectsNoFileThatWasWrittenAfterItThoughBeforeTheFirstRound`

**How it showed.** Dropping a later, unrelated table freed nothing.

**Cause.** The files that an unread manifest might list were bounded by the time at which the leader first tried to read it.

**Fix.** They are bounded by the revision of the entry that names it, and `weft status` counts the manifest as lost. New manifests are read before those that have failed, so many lost ones do not hold them up. Files from before that entry are still spared, since any of them may be the manifest's.

**Cost.** None.

**Second look.** By reading, the bound is safe, since a file is written before any entry can name it. Beside it, [a stuck gateway stopped all collection](stuck-gateway-stopped-all-collection.md), which is fixed.
