# A server that lists other ETags than it serves could not be read

- **Area:** lake
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of [the check of ETags](file-replaced-within-its-second-was-read.md), against a mock with nine ways to give a tag
- **Test:** `DamagedTablesTest.aServerThatListsOtherTagsThanItServesIsReadOnceItsFilesAreOld`

**How it showed.** Every query failed with "has been changed since it was listed; run the statement again", although nothing had changed. MinIO's gateway for Azure is reported to give such tags (its issue 13497). Absent, empty, unquoted and weak tags were read.

**Cause.** Any difference between a listing's tag and an answer's counted as a replacement.

**Fix.** After a difference the file is listed again. It passes if it still has the listed tag, and is over ten seconds old. [That was too loose](guard-for-two-tags-passed-other-contents.md), and has been tightened.

**Cost.** Only such a server is asked for the further listing, after each read. It still refuses a file for its first ten seconds.
