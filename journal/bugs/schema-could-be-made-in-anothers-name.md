# `CREATE SCHEMA ... AUTHORIZATION` recorded any text as the owner

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G8, which holds now
- **Test:** `RightsTest.nobodyCreatesASchemaInAnothersName`

**How it showed.** A user made schemas in others' names, and with a long invented name for each she filled the catalog past her own quota.

**Cause.** The owner that Trino passes was not checked.

**Fix.** The statement is refused unless it names its own sender, also for administrators, since there is no change of owner.

**Cost.** None.

**Second look.** On a cluster, `SET AUTHORIZATION` of a schema and of a view was refused too.
