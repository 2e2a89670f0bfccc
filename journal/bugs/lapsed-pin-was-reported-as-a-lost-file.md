# After a long pause of its gateway, a read was told that its data was lost

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H3, which holds now
- **Test:** `StoreNodeTest.aReaderWhosePinHasLapsedIsToldToRetry`

**How it showed.** A statement that had begun before a pause of 80 s got "File … is lost", with no advice to retry.

**Cause.** Its pin had lapsed and the file had been collected, which the reader could not tell from a loss.

**Fix.** A reader that finds no copy asks the leader whether anything still needs the file, and if not says that the snapshot has expired. That covers readers on any node, backups, and files of a lease that has ended. A new leader answers only once it has listed the live files. The test forces the lapse. While a manifest that is newer than the file is lost, the leader cannot know, and [the nodes are asked for their pins](collected-file-is-called-lost-beside-a-lost-manifest.md).

**Cost.** A file is called lost only while a gateway leads. Just after an election the error may take a few seconds.

**Second look.** A new test showed the wrong message also while a newer manifest was only out of reach. That is fixed, and so is [a lapsed pin that came back to life](lapsed-pin-came-back-to-life.md).
