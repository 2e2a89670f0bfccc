# A window's `RANGE` over a decimal of 38 digits took rows beyond its offset

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a tester of the fixes, on 40f4a1bb
- **Reproduction:** none
- **Test:** `answers/windows.sql`

**How it showed.** Over the keys 1, 2 and 3 of `decimal(38, 0)`, which is the type of a sum, `RANGE 0.6 PRECEDING` took the row before as well.

**Cause.** The edge of a frame is the key plus or minus the offset. A sum that would have over 38 digits drops places, and is rounded to the nearest.

**Fix.** `RangeFrames` first brings such an offset to the places of the keys: down for an edge that a longer offset would widen, and up for the others. The sum is then exact.
Eighty-two queries over seven types, with both orders and all kinds of edge, agreed with exact arithmetic, which they did not before. The tester's script holds now. The script in the suite was not itself run without the fix.

**Cost.** None.

**Second look.** A tester ran 160 random frames over twelve decimal types, in both orders, with offsets of up to 38 places and keys at the ends of their types. All agreed with exact arithmetic.
