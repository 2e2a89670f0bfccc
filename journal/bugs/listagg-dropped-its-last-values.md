# `listagg` dropped its last 1,024 values if it had a multiple of 1,024

- **Area:** sql
- **Class:** WRONG
- **State:** fixed
- **Found by:** a reading of [Trino's later fixes](../upstream-fixes.md)
- **Reproduction:** none
- **Test:** the script `answers/groups`

**How it showed.** A list of 2,048 values had 1,024, without groups and over a window. Called by its quoted name, it gave each group the values of all.

**Cause.** The values in the open chunk were counted modulo its size. The partial result of a group held the whole state.

**Fix.** A full chunk is closed before the text is written. The quoted call, which the grammar does not offer, is refused where it would be computed in parts.
