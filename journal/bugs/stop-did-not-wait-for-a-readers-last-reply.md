# `weft away` allowed a stop while a client still read its result

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E304)
- **Test:** `SickAndAbsentNodesTest.aStopWaitsUntilAReaderHasItsLastReply`

**Cause.** A query ends with the reply that has its last rows. The client works those off, and only then asks whether they were all. The stop waited a fixed two seconds.

**Fix.** `LateReaders` waits until the last reply has been sent, or the client has been silent for the two minutes after which any statement is abandoned. The test was seen to fail on bcc05fe3.

**A wrong guess.** By Trino's source, a busy gateway should also forget such a query after ten seconds and a hundred others, and fail the reader. Three tries on bcc05fe3 did not show that, so the code that would have kept such queries was not added.

**The first fix caused a bug.** It gave every client two minutes. A tester of it found that Trino's Python client never fetches the last reply of its probe for parameters, nor of a write, so plain use held up each stop for that long. A client now gets five seconds for each row that it was sent, up to the two minutes (`LateReadersTest`). The test above reads 100 rows for that reason, and watches longer.

**Cost.** A client that abandons a finished result holds up a stop for up to two minutes. One that takes longer than five seconds a row over a tiny result can still fail at the stop.
