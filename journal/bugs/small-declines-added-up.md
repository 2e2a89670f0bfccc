# Nights that were each a little worse were all published

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** reading the documents of 19a2af73
- **Reproduction:** none
- **Test:** `PublishingTest.smallDeclinesAddUp`

**How it showed.** A loss that rose by less than `publish_margin` each night could rise without end.

**Cause.** Each result was compared with the one before it, and with nothing older.

**Fix.** A published version carries [the decline so far](../published-versions.md#what-else-withholds-a-result), which may come to three margins.

**Cost.** None.
