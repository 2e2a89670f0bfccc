# Parquet's decoders misread three rare layouts

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** `DecoderMendsTest`, which calls the decoders and reads no whole file

**How it showed.** The bounds of a short decimal in 16 bytes were 0. Short decimals in `DELTA_LENGTH_BYTE_ARRAY` were other numbers, and so were deltas after a skip to the end of a block.

**Cause.** The first has no case for such a length, the second ignores where its slice begins, and the third takes an element that it never wrote for the last value.

**Fix.** `DecoderMends`.
