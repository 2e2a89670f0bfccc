# Confirmed rows of a `SMALLINT` or `TINYINT` column cannot be read

- **Area:** sql
- **Class:** LOSS
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (K301)
- **Test:** `StoredTypesTest`

**How it showed.** 130 readings that rise by one and end in a marker of -32768 were stored, and every scan then failed with "short overflow". A merge did the same to rows that could be read.

**Cause.** We give deltas to every `INT32` chunk, and the files are sound Parquet, whose deltas have 32 bits. Trino decodes these two types in 16 and 8 bits, and throws if a miniblock of width 0 has a delta outside the type.

**Fix.** `DecoderMends.shorts` and `bytes` decode such chunks as integers, and narrow them with a check. So the files that exist are read again, and a foreign file's value that does not fit is refused, not cut.

**Cost.** One more copy of each value that is read from such a chunk.

**Its kind.** `StoredTypesTest` writes 30 kinds of value, flat and nested, in five shapes and at every length modulo 128, and reads them before and after a merge. It fails on bcc05fe3, and found no other fault.
A merge now also [reads its output back](../memory-of-upkeep.md#reading-a-merges-output-back) before it replaces its inputs. `SinksTest.aMergeFailsIfItsOutputIsReadAsOtherRows` fails without that.
