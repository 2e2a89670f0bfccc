# A large unload that lost its gateway failed on the next one

- **Area:** files
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the clients and connectors, on 8d073bea
- **Reproduction:** none
- **Test:** `UnloadCommandTest`

**How it showed.** `weft unload --server a,b,c` of 130 MB lost its gateway, went on to the next, and there ended with "A node failed after part of the result was sent", in 6 of 7 tries. The test failed without the fix.

**Cause.** The command started again before the next gateway had noticed the death, so its query had tasks on the dead node. A result that is already being streamed cannot be restarted unseen, and the command took that error as final. It did the same when a worker died.

**Fix.** On `NODE_FAILED`, an unload to a file begins its draft again, up to five times and 1.5 s apart. An unload to a stream still fails, since its rows cannot be taken back.

**Cost.** None.

**Second look.** Four unloads of 136 MB lost their gateway midway, and all wrote every row once; two of them had to start again on the next gateway. Unloads to gzip, CSV and Parquet during which a worker or a gateway was killed also succeeded.
