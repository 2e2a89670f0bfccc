# What was confirmed while all seats were vacant had no witness

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** the simulation, and [a reading](../losses-without-a-fix.md#while-all-seats-are-vacant) of the schedule that had left it out
- **Reproduction:** none
- **Test:** `WitnessSimulationTest.whatIsConfirmedWhileAllSeatsAreVacantIsNotForgotten`, `WitnessSeatTest`, `PanelTest`

**How it showed.** All witnesses were wiped, and a change was confirmed before their successors were seated. All gateways were then resumed from snapshots, and confirmed another in its place.

**Cause.** The node at a vacant seat had to answer before such a commit, but saved nothing.

**Fix.** [It promises and records as any witness does](../losses-without-a-fix.md#vacant-seats-save), and counts only as far as it has saved.

**Cost.** A worker of another cluster at a seat's address now counts as absent in commits.
