# A lookup's lost reply could not be fetched again after a collection

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (a lead of O), by reading
- **Reproduction:** none
- **Test:** `ProtocolTest.aLookupsLostReplyOutlastsACollection`

**How it showed.** A client that asked again for a shortcut's answer did not get it.

**Cause.** Answers that had been sent were held only weakly.

**Fix.** The latest are held for a minute, within a bound on their bytes.

**Cost.** At most 1/128 of the heap, and 16 MB.
