# A gateway that ran, but whose catalog stood still, stopped the deletion of every file in the cluster

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `StoreNodeTest.aGatewayWhoseCatalogStandsStillKeepsItsOwnFilesButNotLaterOnes`

**How it showed.** By reading, and then in the test, which failed before the fix. With one gateway's disk dead or full under a living process, no checkpoint and no dropped table would be deleted again, until all disks were full.

**Cause.** [Keeping the files of a gateway that is behind](recover-found-its-files-collected.md) took every running gateway to be about to catch up.

**Fix.** One that has been behind for a minute counts as down: the files from before then are kept, and later ones are collected.

**Cost.** A gateway that needs over a minute to catch up is treated [like one that returns](recovery-from-a-half-caught-up-gateway-lacks-files.md).

**Second look.** By reading, a gateway that becomes stuck keeps the last bound that it had while it was catching up, and a new leader starts from a later one, which only keeps more. Nothing was found beyond the cost above.
