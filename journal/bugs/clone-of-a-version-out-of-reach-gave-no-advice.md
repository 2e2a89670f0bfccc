# A clone of a version that was out of reach did not say that it can be retried

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the promises, on 8d073bea
- **Reproduction:** none
- **Test:** `DamageProbeTest.aVersionThatIsOutOfReachSaysThatThisCanBeRetried`

**How it showed.** While a version's holders were down, `CLONE`, `RESTORE VERSION` and `PUBLISH` failed with `FILE_UNAVAILABLE`, but their message lacked the advice that a read gets. The test failed without the fix.

**Cause.** `DamageProbe` replaces the store's message with one that names the version, and left the advice out.

**Fix.** Its message ends with the advice too.

**Cost.** None.

**Second look.** By reading, only the message changed. A job whose version's two holders were frozen showed the new advice, and went on when they woke; `CLONE` itself was not run.
