# The allowance for a server with two ETags passed the bytes of another file

- **Area:** lake
- **Class:** WRONG
- **State:** fixed
- **Found by:** a second reading of [that allowance](server-with-two-tags-was-unreadable.md)
- **Test:** `EntityTagsTest`, of which three cases failed before the fix

**How it showed.** Against a mock, the guard passed a read of a newer version that was deleted just afterwards, a read whose answers had two tags, and a read that began while its file was young and ended when it was old. No statement was run on those.

**Cause.** The second listing said nothing of the bytes that had been read, and the file's age was taken after the read.

**Fix.** After that listing the file is asked for its headers. Their tag must be the only one that was read, and their time ten seconds before the read began.

**Cost.** One more request after each read, on such a server only.

**What is left.** A server whose listings lag by over ten seconds looks like one with two tags. There a replacement of the same length is seen only by its time, so not within a second of the first write.
