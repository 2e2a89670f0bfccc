# A file with a name beyond ASCII could not be read where S3 lists and serves different ETags

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E311)
- **Test:** `EntityTagsTest`, whose file has such a name now

**Cause.** The guard lists the folder again from the file's name, and Trino starts a listing only from ASCII. On any server that error also took the place of "has been changed".

**Fix.** It lists from the name's beginning in ASCII. The test was seen to fail with the fix taken out.
