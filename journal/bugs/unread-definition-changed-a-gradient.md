# A definition that nothing read changed a gradient

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** a later independent test of bcc05fe3
- **Test:** `GradientTest.aFixedTableIsConstantWhateverElseIsDefined`

**How it showed.** A loss read `w[i-1]` and a frozen `w[0]`. Adding `unread[i:2...]` doubled the gradient of iteration 1.

**Cause.** Where iteration 1 was a range of its own, `w[0]` was resolved to the very node of `w[i-1]`, and the gradient summed over both uses. Whether it is such a range depends on all other definitions.

**Fix.** In a definition for several iterations, a fixed table has a node of its own. It is still read from the same slot: making it another kind of reference would have renamed the slots of stored versions. The test was seen to fail with the fix taken out.

**A second tester** gave ten programs each two sets of unread definitions, and no weight changed. In a definition for iteration 1 alone, `w[0]` still means the previous table. So one program was refused: its `w[1]` asked for the gradient by `w[0]` of a loss that is defined for all iterations and reads only the fixed `w[0]`.
A dropout rate that depends on the iteration gave the same bits at 0 as a constant. Unlike a constant, it is not refused outside 0 to 1: from 1 on all is zeroed, and below 0 nothing is.
