# While some manifest was lost, a reader whose snapshot had expired was told that its file was lost

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `StoreNodeTest.aCollectedFileIsNotCalledLostWhileANewerManifestIs`, `StoreNodeTest.aFileOfALapsedLeaseIsNotCalledLostWhileANewerManifestIs`, `StoreNodeTest.aFileThatIsLostWithItsManifestIsCalledLostOnceNoLapsedPinCanNameIt`

**How it showed.** By reading, and then in the first two tests, which failed before the fix. A file is rightly collected, a newer manifest is lost, and a reader of the first file gets no advice to retry.

**Cause.** The leader cannot know what a lost manifest lists, and so cannot tell whether the file is still needed. Always advising a retry would keep a job that has the manifest in its cache retrying for ever.

**Fix.** The leader now says that it cannot tell. The reader then asks every node on which open pins and leases a reader of that file could rely (`LapsedReaders`), since a statement reads on other nodes than the one that has its pin.
If one of those has lapsed, the error says to retry. If none has, the file cannot have been collected under a reader, and is lost. A lapsed pin ends with its statement, so the retries end too, which the third test shows.
While the manifest is only out of reach, the reader is told to retry in any case (`StoreNodeTest.aCollectedFileIsNotCalledLostWhileANewerManifestIsOutOfReach`).

The first test used to read with no pin at all, which no statement does and which cannot be told from the third test's case. It now holds a pin that has lapsed.

**Cost.** Such a read costs a call to every node. A file that is lost together with its manifest is called unreachable while some statement whose pin has lapsed still runs. A read of a file that no holder has may take 8 s to fail while a newer manifest is out of reach.

**Second look.** By reading, a live node that does not answer, or a catalog that does not, gives the advice to retry and never "lost". Nothing was found.
