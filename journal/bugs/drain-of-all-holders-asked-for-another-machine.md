# The drain of all holders of a file asked for a machine that would not help

- **Area:** store
- **Class:** HANG
- **State:** fixed
- **Found by:** a tester of the operator's tools, on 8d073bea
- **Reproduction:** none
- **Test:** `StoreNodeTest.theDrainOfAllWhoHoldAFileAsksForThemAndNotForAnotherMachine`

**How it showed.** Both holders of a checkpoint died for good, and were drained. The drain and `weft status` asked for "another machine that can take the copies". Adding one changed nothing, and nothing named the way out. The test failed without the fix.

**Cause.** Any draining holder that had to stay was put down to a lack of machines. Here it stays because there is nobody to copy from.

**Fix.** The message names the silent holders and one of the files, and says what to do if they are gone for good: start empty nodes at their addresses, or drop what needs the file. The drain still waits, as it must, since the disks may return.

**Cost.** None.

**Second look.** Both holders of a file were killed and drained, and a new machine was added. `weft status` named the two holders, a file and the way out, and no longer asked for another machine.
