# `CREATE MODEL` reported a lack of machines as the user's mistake

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises (seed 770535), on a84f818c
- **Reproduction:** none
- **Test:** `StoreErrorsTest.aCommandDoesNotBlameTheUserForThem`, `LostDisksTest.aRestorePastALostVersionNamesTheGapInTheHistory`

**How it showed.** With too few machines in reach, `INSERT` failed with `CANNOT_STORE_FILES`, and `CREATE MODEL` with the same text as a `GENERIC_USER_ERROR`. A client that goes by the code gave up for good.

**Cause.** A command gives that code to any failure that has none, and [the store's failures were named](store-failures-were-internal-errors.md) only under the engine's code for the same.

**Fix.** They are named under both, and only if the statement has begun no commit, since the names say that nothing was changed. The test failed without the fix, and the tester's script holds now.

**Cost.** None.

**Second look.** On real processes, a clone, a restore of a version and a publication still blamed the user when the version's files were out of reach or lost, since their errors did not carry the store's.
They now give `FILE_UNAVAILABLE` and `FILE_LOST`, and that tester's script holds. The suite checks the second of these.
With both holders of a version killed, a clone, a restore of a version and a publication each gave FILE_UNAVAILABLE. The case of lost files was only read.
