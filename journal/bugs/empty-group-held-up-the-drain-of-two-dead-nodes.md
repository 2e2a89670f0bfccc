# An empty copy group held up the drain of two dead nodes

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** a tester of the operator's tools, on 8d073bea
- **Reproduction:** none
- **Test:** `StoreNodeTest.aDeadNodeDrainsThoughItSharesAnEmptyGroupWithAnotherButNotWhileAWriteIsUnderWay`

**How it showed.** Two of five gateways died, and no file was lost. `weft drain` of either waited for "another machine that can take the copies", of which there were none. That lasted ten minutes, and beside a job until the job ended. Meanwhile no new gateway could get a vote. The test failed without the fix.

**Cause.** The two were the only holders of a group without files. A group gets a newcomer only if there is someone to copy from, and an empty one was retired only after ten minutes. Then its silent holders were awaited while any older lease was open, even that of a job's spool.

**Fix.** An empty group whose holders are all silent begins to retire as soon as one of them drains. It goes once every manifest has been read and the older writes have ended, whatever scratch leases are open. A file that is committed before then keeps the group, which `aFileThatIsCommittedLateKeepsTheGroupOfTwoDeadNodes` checks. Both simulations pass. In the tester's case, beside a job, the drain took 63 s on three busy cores.

**Cost.** A spool that lay only on such holders is given up, and its job must draw it again, as after lost disks. No test has a job lose its spool in just this way.

**Second look.** For six minutes pairs of five workers were frozen, drained and woken beside inserts and jobs; all 654 confirmed inserts and 26 kept models survived, and a long job reached the same bits as an undisturbed one. In another run a job lost its spool with a retired group, drew it again, and went on. By reading, a group with a committed file cannot be retired, since the rule was loosened only for scratch leases.
