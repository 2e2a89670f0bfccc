# A dead node could not be drained, nor a dead gateway replaced, while a long job ran

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** a tester of the operator's tools, on a84f818c
- **Reproduction:** none
- **Test:** `StoreNodeTest.aDeadNodeDrainsWhileAJobKeepsItsSpoolButNotWhileAWriteIsUnderWay`

**How it showed.** `weft drain` of a killed node waited for "the end of the writes under way", and ended only after `STOP TRAINING`. A cluster that had lost a gateway stayed on two votes of three for as long. The test failed without the fix.

**Cause.** A silent holder [stays in its group](../copy-placement.md#moving-a-group) while any older lease is open, since it may have the last good copy of a file that is yet to be committed. A job keeps the lease of its spool for as long as it reads from that.

**Fix.** A spool is written under a scratch lease, for which a silent holder is not kept if another of the group's holders answers. Its files are still spared and copied. If the only good copy was on the dead node, the job draws the spool again, as after a lost disk.
The drain still waits for other older writes, among them the version that a job is to commit next, and for a spool in a group whose holders are all silent.
With real processes, the drain of a dead gateway beside a job then took 36 s.

**Cost.** A lease's record gains a field.

**Second look.** A killed gateway was drained in 9 s beside a running job with held-out rows, and after 159,217 iterations the job had the fingerprint of an undisturbed one. By reading, only spools are written under a scratch lease.
