# With one gateway down, a crash of another while the only worker was out of reach could stop the catalog until the first returned

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** a reviewer of the witnesses
- **Reproduction:** none
- **Test:** `RejoinRuleTest.anEmptyPanelThatWasNeverCommittedKeepsNoRestartFromTheWitness`

**How it showed.** The leader named an empty panel that could not commit. The restarted follower then did not ask the witness.

**Cause.** A restart needed every panel in the newest log to answer for it, and an empty one answers for nobody.

**Fix.** The gateway that named it knows that it was never committed, and leaves it out of what it tells. Nobody else may, since its leader may have committed it and gone on without the witness. If the worker has restarted too, the stop remains, because both may be on old disks.

**Cost.** None.
