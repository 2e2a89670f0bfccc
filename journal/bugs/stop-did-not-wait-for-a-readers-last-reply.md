# `weft away` allowed a stop while a client still read its result

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E304)
- **Test:** `SickAndAbsentNodesTest.aStopWaitsUntilAReaderHasItsLastReply`

**Cause.** A query ends with the reply that has its last rows. The client works those off, and only then asks whether they were all. The stop waited a fixed two seconds.

**Fix.** `LastReplies` waits until the last reply has been sent, or the client has been silent for the two minutes after which any statement is abandoned. The test was seen to fail on bcc05fe3.

**A wrong guess.** By Trino's source, a busy gateway should also forget such a query after ten seconds and a hundred others, and fail the reader. Three tries on bcc05fe3 did not show that, so the code that would have kept such queries was not added.

**Cost.** A client that never fetches its last reply holds up a stop for two minutes.
