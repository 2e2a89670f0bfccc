# A file that was lost or out of reach, or too few machines for a new one, reached clients as an internal error

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** `StoreErrorsTest`, `LostDisksTest.aRestorePastALostVersionNamesTheGapInTheHistory`

**How it showed.** The messages said what to do, but the error's name was `GENERIC_INTERNAL_ERROR`, so a program could not tell whether to send the statement again.

**Cause.** The store knows nothing of the engine, which takes every exception that is not its own for a bug.

**Fix.** On its way to the client, an internal error that one of the store's failures has caused is named `FILE_UNAVAILABLE`, `FILE_LOST` or `CANNOT_STORE_FILES`. A write whose commit had begun is still `OUTCOME_UNKNOWN`. The engine restarts statements as before.
Real processes gave `FILE_LOST`, and by hand `CANNOT_STORE_FILES`. The tests were not run without the fix.

**Cost.** Three new error codes. Only the client's answer has them: the engine's own record of the query keeps the old one, and so does a failure that crossed one of our own calls between nodes, as in scoring with a model that is spread over several.

**Second look.** By reading, the name is given after the advice to retry or `OUTCOME_UNKNOWN`, and only in the client's answer. Jobs judge by the exception's class, and neither the commands nor the fault checker look at the code. Nothing was found.
