# Without a majority, listings took up to 76 s to fail

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H8, which holds now
- **Test:** `UnattendedTest.withoutAMajorityListingsFailWithinTheDocumentedTimeAndJobsAreStillShown`, `OutagesTest`

**How it showed.** `SHOW SCHEMAS` took 55 s, and the listings that JDBC tools send took longer.

**Cause.** Trino restarted each five times, and every restart and every look at the attached catalogs waited five seconds.

**Fix.** A statement that has waited in vain does not wait again for half a minute. A look at the attached catalogs [fails](dropped-catalog-was-usable-without-a-majority.md) at once for 20 s after a wait in vain, as long as there is no leader.

**Cost.** A listing no longer outlasts an outage of over five seconds by its restarts.

**Second look.** `Outages` was read: it only makes a statement fail sooner, and never lets one answer from an old catalog.
