# `DRAIN NODE` and `weft drain --no-wait` never removed a gateway

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `GroupMoverTest.aDrainedGatewayLeavesByItselfButOnlyWhileItIsDown`

**How it showed.** A dead gateway was still draining after three minutes, with no copy missing, and its replacement had no vote. It left at once when the statement was sent again.

**Cause.** The store removed drained workers only. A gateway was removed by a repeated `DRAIN NODE`, which `weft drain` sent while it waited.

**Fix.** The store removes a drained gateway as it does a worker, provided that it is down. The second way is gone. The test failed without the fix, and the tester's script holds now.

**Cost.** A draining gateway that was started again leaves by itself the next time that it is down, unless the drain is cancelled.

**Second look.** On real processes, one `DRAIN NODE` removed a dead gateway, and its successor joined. A draining gateway that came back stayed while it ran, and left at its next pause of some seconds. Resumed, it read rightly but was not ready, a write through it had not ended after 30 s, and it joined again at its next start.
By reading, a deposed leader could remove the last gateway if an operator has left all three draining and running. Repair would then wait until one restarts. That was not reproduced.
