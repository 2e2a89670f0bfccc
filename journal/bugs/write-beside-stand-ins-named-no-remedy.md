# A write that only nodes on replaced disks could take was refused without a remedy

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `StoreNodeTest.aWriteThatOnlyStandInsCouldTakeSaysWhatToDo`

**How it showed.** Enough machines were up, and the error said that the others were down.

**Cause.** While a replaced disk is missed, [each write needs a node whose disk will stay](writes-relied-on-a-node-whose-mislaid-disk-held-nothing.md), and that node had failed.

**Fix.** The error says so, and names the three remedies. The refusal stays, since the old disks' return would take the write away.

**Cost.** None.
