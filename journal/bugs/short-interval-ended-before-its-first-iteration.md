# A job with a short interval gave up on slow nodes after 15 s, though its first iteration is promised 20 s more

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the test suite
- **Reproduction:** none
- **Test:** `JobEndingTest.aShortIntervalTrainsAlsoIfTheNodesTakeNearlyTwentySecondsToStart`

**How it showed.** `ModelStatementsTest.aTimedRunEndsByItself` depended on the machine's load. The state machine's test then showed a job that ended without a version, and failed without the fix.

**Cause.** A job counted as having trained once its first iteration was granted. That happens as soon as its rows are sampled, while cold nodes may still be binding the program.
From then on it had the 15 s that any job gives nodes which stand still, counted from the opening of the attempt.

**Fix.** A job has trained once all its nodes have finished an iteration.

**Cost.** None.

**Second look.** By reading, a stop, a setback and a source that cannot be sampled each still end that allowance at once. Nothing was found.
