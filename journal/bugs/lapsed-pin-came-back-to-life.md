# A pin that had lapsed claimed its collected files again, which were then called lost

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `StoreNodeTest.aLapsedPinStaysLapsedWhenItsNodeTakesAnother`

**How it showed.** By reading, and then in the test, which failed before the fix. A gateway came back from a long pause with a statement still running, and began another. From the next round on, the first statement was told "File … is lost", with no advice to retry.

**Cause.** The new statement announced the gateway's pins again, and the gateway then reported all of them, also those whose files had been collected. So [the leader](lapsed-pin-was-reported-as-a-lost-file.md) took those files for needed.

**Fix.** A pin whose own announcement has ended is never reported again. Such a pin could already guard no commit.

**Cost.** A statement whose pin has lapsed no longer keeps those of its files that had not been collected yet. It may fail, and says that it can be retried.

**Second look.** By reading, a pin stops claiming only in a round whose snapshot lacks its announcement. That snapshot has every commit that the pin guarded, any later one fails its guard, and a read of a collected file is an error. Nothing was found.
