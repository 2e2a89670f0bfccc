# Measuring a node's speed forced a full collection

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `KernelCalibrationTest.aReadingOfSpeedLeavesNoNativeMemoryToTheCollector`

**How it showed.** In ten minutes of a short night with four threads a node, the two gateways without a share of the job stopped for three and six full collections, of 0.3 to 0.7 s each. Those that trained had none.

**Cause.** Each reading of speed left its operands, over 1.2 MB of native memory, to the collector. A spare takes twelve readings on every core, which passed the 64 MB at which [`DirectGarbage`](cursors-left-native-memory-to-the-collector.md) steps in.
A trace of the JVM's reservations found these on a spare, and nothing else of that size. The pause may also have made the spare seem slower, which we did not measure.

**Fix.** A reading frees its operands as it ends. The test found 1,274,544 bytes without that.

**Cost.** None.
