# Stemming a very long word could not be stopped

- **Area:** limits
- **Class:** HANG
- **State:** fixed
- **Found by:** a search for work that cannot be cancelled
- **Reproduction:** none
- **Test:** `HostileClientsTest.aKilledQueryStopsUsingProcessors`

**How it showed.** `word_stem` of four million times `ß`, in German, kept processors busy after its statement had passed its time limit.

**Cause.** The stemmer's library had no checkpoints.

**Fix.** It is among the `PreemptibleCode`.

**Cost.** A checkpoint in each of its loops, which we did not measure.
