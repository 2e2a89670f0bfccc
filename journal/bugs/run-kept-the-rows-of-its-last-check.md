# A run kept the decoded rows of its last held-out check

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `RunThreadsTest.aRunKeepsNothingOfADutyThatIsDone`

**How it showed.** In [the tenth night](../testing.md#the-tenth-night) a gateway's live heap rose by 60 MB when it got a share of the job. In a short night, every node that trained held 176,049 decoded values between two checks, and the others none.
A heap dump gave them 13 MB without padding, and the histograms about 17.

**Cause.** `RunThreads` dropped the threads that had ended only when it started another. An ended thread still refers to its duty, and that of a check refers to the files that it has read.
So each check's rows lived until the next began, long enough to grow old, and then lay as garbage that only a collection of old objects frees.

**Fix.** A thread takes itself off the list as it ends. The test failed without that.

**Cost.** None.
