# A gateway that had lost its disk passed for a sound one once it knew a term, so confirmed changes were lost without a word

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.aGatewayThatHasVotedOnAnEmptyDiskStillCountsAsHavingLostIt`, `RejoinRuleTest.anEmptyDiskThatKnowsATermCountsAsLostOnceAnythingIsCommittedUnlessItWasForced`

**How it showed.** It was found by reading, and then forced in the first test, which fails without the fix. One gateway started empty and heard from the others, but was sent no entry. A second was behind, and the third lost its disk.
The three elected a leader by themselves, in the same lineage. It is [the half-filled gateway](half-filled-gateway-passed-for-a-whole-one.md) a moment earlier.

**Cause.** An empty log with a term was taken for that of a founder which had voted and had not been sent anything yet.

**Fix.** A commit is in most logs. So once any gateway knows of a commit, every empty log counts as a lost disk, unless an operator has told that gateway to go on.

**Cost.** A gateway's status gains a field.

**Second look.** By reading, founders are not held up, and a forced gateway with an empty log has promised nothing since. Its status could for an instant show the force with the old term, which would have let another go on in the old lineage; the two are now read in the safe order, without a test.
