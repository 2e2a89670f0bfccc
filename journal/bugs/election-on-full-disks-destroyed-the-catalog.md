# An election on full disks destroyed the catalog

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H12, which holds now
- **Test:** `GatewayDiskTest.termsThatAFullDiskLeftEmptyCostNothing`

**How it showed.** With no byte free, each gateway that stood for election was left with an empty `raft-meta`. At the next start all set their logs aside, and `weft recover` founded a new cluster.

**Cause.** Ratis renames its draft of that file into place even if writing it failed, and the empty file was taken for a damaged catalog.

**Fix.** The file is written anew at each start, with the latest term that it, the log or the process knows. That is safe: a gateway never votes in the term in which it starts, and a term that all have forgotten matters only if its leader wrote an entry, which names the term.
The file of voters, `raft-meta.conf`, is checked against the log. Images no longer depend on Ratis's `.md5` files, which a full disk empties in the same way. See also [the election that died](election-died-on-a-failed-write.md) and [the empty cluster](recover-founded-an-empty-cluster.md).

**Cost.** No `.md5` file is written beside an image. There is no ballast file, so no leader is elected while the disks have no byte free.

**Second look.** By reading, no start can vote twice in a term for having dropped the saved vote.
