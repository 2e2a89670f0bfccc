# A slow but steady reader of `batches` was dropped as silent

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (E310)
- **Test:** `PythonTest`, in `package.py`: `test_a_reader_tells_the_gateway_that_it_goes_on`

**How it showed.** At ten seconds a batch, the query was abandoned after two minutes.

**Cause.** One reply holds up to 29 batches, and the package asked for nothing until it had handed them all out.

**Fix.** It sends the protocol's heartbeat before a batch, at most once a second. There is no thread for it, so a stream that a notebook has forgotten still ends. The test was seen to fail on bcc05fe3.
