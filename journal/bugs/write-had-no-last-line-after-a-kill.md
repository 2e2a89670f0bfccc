# A write had no last line in the audit log if its gateway was killed just after it

- **Area:** access
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a check of the promises
- **Reproduction:** none
- **Test:** `OwedLinesTest.theNextProcessRecordsOnlyTheWritesWhoseLastLinesWereNotWritten`, `TroubledNodesTest.theAuditLogOutlivesItsGatewaysProcessAndDisk`

**How it showed.** Three writes that were made had no last line when a run ended. The gateway of one had been killed. The other two had lost their clients, and such a statement gets its line only once it is given up.

**Cause.** The line is made when the statement ends, and then waits in memory for up to a quarter of a second.

**Fix.** Before a statement's first commit, `OwedLines` puts a line with the outcome `unknown` into a small file, which goes once the last line is synced. A gateway that starts records those that it finds.

**Cost.** Each write creates and deletes a file. That is not synced, so a power cut can still take the last lines, as the documents say. A kill just after the sync can leave both lines.
