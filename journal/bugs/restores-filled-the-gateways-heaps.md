# Restoring a version again and again filled every gateway's heap

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** C8, which holds now
- **Test:** `FullCatalogTest.withKeptJobs`

**How it showed.** Each `RESTORE VERSION` of a model with a query of 300 kB kept two more copies of it. Forty filled the catalog, and a few hundred made queries fail on all gateways.

**Cause.** A restore never asked the quota.

**Fix.** It is the fix of [kept jobs](kept-jobs-filled-the-catalog.md): every statement's commit is checked, and recipes count for the model's owner.

**Cost.** None beyond that fix's.

**Second look.** By reading, with [kept jobs](kept-jobs-filled-the-catalog.md): a statement's commit passes the quota unless it only settles writes. Nothing was found.
