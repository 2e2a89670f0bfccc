# While some manifest is lost, a reader whose snapshot has expired is told that its file is lost

- **Area:** store
- **Class:** PROMISE
- **State:** open
- **Reproduction:** none
- **Test:** `StoreNodeTest.aCollectedFileIsNotCalledLostWhileANewerManifestIs`
- **Known issue:** While `weft status` shows lost files, a statement whose gateway was out of touch for over a minute may wrongly say that a file is lost. Run it again before you believe that.

**How it showed.** By reading, and then in the test. A file is rightly collected, a newer manifest is lost, and a reader of the first file gets no advice to retry.

**Cause.** The leader cannot know what a lost manifest lists, and so cannot tell whether the file is still needed.

**Fix.** Partly. While the manifest is only out of reach, the reader is now told to retry (`StoreNodeTest.aCollectedFileIsNotCalledLostWhileANewerManifestIsOutOfReach`, which failed before). The same answer beside a lost manifest would keep a job
that has it in its cache retrying for ever. The reader would have to say which pin it relies on.

**Cost.** A read of a file that no holder has may take 8 s to fail while a newer manifest is out of reach.
