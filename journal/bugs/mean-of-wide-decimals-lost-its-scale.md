# `avg` of a wide decimal was another number, or failed

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** an outside test of 45dc9e81
- **Reproduction:** D207
- **Test:** the script `answers/decimals`

**How it showed.** The mean was 3.4e35 for 2.1e33, and that of a thousand times 50 in `DECIMAL(38, 34)` failed, also over a window.

**Cause.** The carry of a sum beyond 128 bits was added at the scale 0.

**Fix.** `AggregateMends.average` divides the whole unscaled sum.
