# When early stopping's best version was lost, the overfitted one was published without a word

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C10, which holds now
- **Test:** `LostDisksTest.aLostBestVersionIsNamedAndNothingIsPublishedInItsPlace`

**How it showed.** The job ended as finished and published its last version; only the gateway's log said why.

**Cause.** `JobFinisher` swallowed the failure to restore.

**Fix.** The job publishes nothing, and `not_published_because` names the loss. The same goes for a best version that no longer fits the program. The best version is not computed again.

**Cost.** None.

**Second look.** Read. A lost version is promised to be computed again or named, and this one is named, so nothing stays open.
