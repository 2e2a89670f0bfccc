# A model that was restored alone forgot the batches of a run that it kept

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `BackupTest`, in `aModelThatIsRestoredAloneListsItsBatches`

**Cause.** Giving a recipe its renamed model also cleared the last iteration of its job. So did a write-off of the source's files.

**Fix.** Both keep it. The test was not run without the fix; the independent script fails there.
