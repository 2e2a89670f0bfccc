# A stored wide 8-bit model diverged after the upgrade

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (M310)
- **Test:** `Int8PrecisionTest.aFixedGridKeepsItsRoomInALargeBatch`

**How it showed.** A model of 45dc9e81 with a layer of 4,200 and unscaled labels of millions diverged two iterations after the upgrade.

**Cause.** [The grid for errors](../dither.md) had become finer with the batch, and its limit had fallen as far.

**Fix.** The step to format 5 marks each 8-bit model, which then keeps its grid until its `precision` is altered. The test needs that mark, so it cannot run without the fix. It does not cover the migration.

**Cost.** Such a model still loses the smallest errors, as it did in its own release. One that bcc05fe3 has upgraded already, or a restored version from before, is not marked, and needs `'mixed'`.
