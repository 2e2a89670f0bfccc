# A REST service that applied a commit and then answered 429 could have the table destroyed

- **Area:** files
- **Class:** LOSS
- **State:** fixed
- **Found by:** a tester of the fixes, on 57363067
- **Reproduction:** none
- **Test:** `OtherPeoplesFilesTest.aCommitThatItsServiceAsksToRepeatKeepsItsFiles`, `OtherPeoplesFilesTest.oneThatItsServiceAppliesAndThenRefusesIsMadeOnce`, `StoreAnswersTest`

**How it showed.** The client sent the commit again, and was refused because the first had been applied. Iceberg then deleted the list of manifests that the table's current snapshot named.

**Cause.** We had stopped the repetition after a server's error, but took 429 for a sure refusal. A proxy can send it after it has passed the request on. A proxy that repeats a commit itself makes even a 409 untrue.

**Fix.** No change is sent to a REST service twice, whatever the answer. After any refusal the table is loaded, and the commit counts as made if its snapshot is there. Otherwise 429 is an unknown outcome, and no file is deleted. For S3 and Glue, an attempt that got 408 or 429 counts as one that may arrive.

**Cost.** A commit that is really throttled fails with `OUTCOME_UNKNOWN`, and is not repeated unseen. A refused commit costs one more request.
