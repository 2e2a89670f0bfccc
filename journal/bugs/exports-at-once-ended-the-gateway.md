# A few exports at once ended the gateway

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** an independent test of the operator's tools
- **Reproduction:** none
- **Test:** `WideValuesTest.manySlowExportsTakeTurns`

**How it showed.** 24 clients that fetched one model of 34 MB, at 2 MB/s each, filled the smallest heap.

**Cause.** Each export held a band of 16 MB or more while its client read, and nothing counted those.

**Fix.** An export first borrows what it may hold, for its band, its encoding and the keys of an ONNX file, from a quarter of the heap. A band has at most a 64th of the heap.

**Cost.** Further exports wait, and are told after a minute to try again, so slow clients can hold up others. The blocks of a very wide matrix are read more than once.
