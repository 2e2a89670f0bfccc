# A long statement that had ended could hold its share of the gateway's memory for another half minute

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `HostileClientsTest.aLongStatementThatTheEngineHasForgottenHoldsNoMemory`

**How it showed.** `HostileClientsTest` failed once on a fast machine, and then in three of eight runs side by side: `columnsThatMultiplyAreRefused` was told "Too many long statements are running" by an idle gateway. It follows an attack of many long statements by some seconds. The new test forces the moment, and fails so without the fix.

**Cause.** Shares are given back when the next long statement asks for room. The engine knows a statement only from when it is parsed until about ten seconds after its end, so a share whose statement was unknown was taken for one that is still being parsed, unless it was 30 s old. Between 10 s and 30 s, dead statements held memory. For the same reason a statement that took over 30 s to parse lost its share.

**Fix.** `LongStatements` asks `Admission` whether the statement is yet to be parsed, and no longer guesses from the time.

**Cost.** None.

**Second look.** By reading, every statement becomes a query of the engine before `Admission` says so, also one that fails to parse, so no share goes early or stays for good. Nothing was found.
