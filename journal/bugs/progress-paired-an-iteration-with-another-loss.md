# The progress line and `system.jobs` could pair an iteration with the loss of another

- **Area:** jobs
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of 45dc9e81
- **Reproduction:** none
- **Test:** `JobStateMachineTest.theStatusShowsTheLossOfTheIterationThatItNames`

**How it showed.** The loss in the line was not the one that `history` has for that iteration.

**Cause.** The iteration was the last that all nodes had finished, and the loss was whichever had arrived last. One node computes the losses, and its reports come before or after the others'.

**Fix.** The status looks up the loss of the iteration that it names. The committed version's loss no longer stands in for another iteration's.
