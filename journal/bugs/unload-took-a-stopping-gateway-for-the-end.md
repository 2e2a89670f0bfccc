# `weft unload` took a gateway that was being stopped for the end of its rows

- **Area:** files
- **Class:** WRONG
- **State:** fixed
- **Found by:** the check of the promises, on a84f818c
- **Reproduction:** none
- **Test:** `ResultStreamTest.anEmptyReplyIsNotTheEndOfTheRows`, `UnansweredPollsTest`

**How it showed.** After SIGTERM, a gateway answered the requests that were waiting for a statement's next reply with HTTP 200 and no body (seeds 770535 and 770737).
Tried by hand, `weft unload` then wrote the rows that it had so far, which were none, published the file, and exited with 0. `weft sql`, which uses JDBC, failed with "Error fetching results".

**Cause.** As the HTTP server stops, it completes the waiting requests without anyone having given them a status; which of its parts does so was not traced. `weft unload` took any reply without a next address for the last one, even one that was no JSON object.

**Fix.** A gateway answers such a request with 503, on which clients ask again and then find it gone (`UnansweredPolls`). `weft unload` also takes an empty reply for a lost gateway, since an older one may send it.
Its test failed without the fix. The gateway's test uses a stand-in for the engine; the real stop was repeated by hand, and both commands now fail with "lost the connection to the gateway" and leave no file.

Exports, imports, loads and backups move their bytes in requests that are not suspended, and whose length the gateway sets itself. Of 656 answers to a backup's requests around a SIGTERM, none was empty; the other three were only read, not run.

**Cost.** A JDBC client of a stopped gateway now tries again for two minutes, as it does for a killed one, where it often failed at once.

**Second look.** A tester ran unload, sql, export, import, load and backup together, in the middle of their transfers, through 13 SIGTERMs, 3 SIGKILLs and 3 cuts of their connections, and struck 8 restores, with and without TLS. No command that exited with 0 was found short (of the five such backups, one was restored and was whole), and plain HTTP clients never got an empty 200. By reading, the new tests do not depend on timing, and no existing test has a statement waiting on a gateway that it stops in an orderly way.
