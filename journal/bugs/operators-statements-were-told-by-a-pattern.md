# An absent gateway refused an operator's prepared query, and took a write for an operator's query

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (B304, M309)
- **Test:** `OperatorsStatementsTest`, `SickAndAbsentNodesTest.aStopWaitsUntilAReaderHasItsLastReply`

**How it showed.** A poll of `stop_waits_for` with a parameter got HTTP 503. A write after a comment that ended in a carriage return was taken, and held up no stop.

**Cause.** A regular expression stood in for the parser.

**Fix.** `OperatorsStatements` asks the engine's parser, and looks a prepared statement up in the request's header. It does so only while the gateway is announced, so no other statement is parsed twice. The second test was seen to fail on bcc05fe3.
