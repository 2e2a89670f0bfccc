# Copies on a disk that hung counted as good, and `weft away` let the last readable one stop

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (O301, O305)
- **Test:** `StoreNodeTest.copiesOnADiskThatDoesNotAnswerCountAsMissingAndAreMadeElsewhere`, `aHolderThatLacksACopyIsNotReliedOn`

**How it showed.** A worker was called sick, but none of its copies was made elsewhere in 140 s, and `weft status` said that none was missing. Beside such a disk, the other holder of a model "can be stopped now".

**Cause.** A node reports its copies from memory, and forgets one only when a read has failed. A read that hangs never fails. The stop counted every member of a group that served.

**Fix.** There is [one notion of a holder that can be relied on](../reliable-holders.md), for the status, repair, moves and stops. The test was seen to fail with the fix taken out.

**Cost.** A disk that fails its probe for a minute has all its copies made elsewhere, although some may be readable.
