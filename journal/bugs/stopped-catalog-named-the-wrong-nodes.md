# A stopped catalog named nodes that it did not wait for, and gave the same advice for every cause

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reading of the errors of a stopped catalog
- **Reproduction:** none
- **Test:** `HoldUpTest`, `JuryTest.onlyThoseAreAwaitedWhoseAnswerWouldHelp`

**How it showed.** By reading. Every error offered `weft recover` as the equal of bringing nodes back. A fork named none of the absent nodes that could settle it, and advised bringing back "what is absent" when nothing was. While seats changed, silent workers were named whose side had its majority. Slow jurors were not named. The tests use the new methods, so they were not run without the fix.

**Cause.** `HoldUp` had one advice, and was given whoever had been silent.

**Fix.** It names the silent seats of those panels and juries that lack a majority, and for a fork all who are absent. It advises waiting for them, and a recovery only if they are lost for good, which no gateway can know, or if nobody is absent. The error still begins with "no majority of the gateways answers".

**Cost.** None.
