# `CREATE MODEL` over wide arrays ended the gateway

- **Area:** models
- **Class:** CRASH
- **State:** fixed
- **Found by:** an independent test of models
- **Reproduction:** F201
- **Test:** `WideValuesTest.aSourceThatIsTooWideToFitFailsAloneAndLeavesItsMemoryToTheNext`, `SurveyCollectorTest`

**How it showed.** Twenty rows of three arrays of 65,536 numbers, which is within the limits, filled a heap of 512 MB in four runs of six.

**Cause.** The limit was made for one profile of the source, which may take a quarter of the heap. But each thread had one, the node another, and the gateway two more and their JSON. How many lived at once depended on timing, and no account held any.

**Fix.** Each profile claims its memory first. Threads share one when there is none to spare, and a large one travels in small pieces, which its node lets go of. [The journal](../inputs-that-change.md#what-fitting-takes) has the design.

**Cost.** A very wide source is summarised by one thread on each node. With a holdout by ids, or with weights, fewer numbers fit in a row. Of two very wide statements at once, one may be told to try again.
