# A model with the most checkpoints could no longer train on the smallest gateway

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** `weft faults --memory 1200M`, which [could not begin](../promise-checks.md)
- **Test:** `ModelFootprintTest`

**How it showed.** With `keep_versions = 10000` and a commit for each iteration, `TRAIN` was refused in a nearly empty catalog: "root owns more of the catalog than is left for everyone else". It was never released.

**Cause.** Drawing by class raised the charge for every model's version from 800 to 832 bytes. The test allowed 8 MiB, a 64th of 512 MB, but the serial collector leaves a heap of 494 MB.

**Fix.** The 32 bytes are charged for each class that a model thins. That also covers a model that thins many, which was charged for one. The test has the smaller heap.

**What is left.** A model that draws by class can keep only about 9,700 checkpoints on such a gateway.
