# Each language that a client made up stayed in the nodes' heaps for good

- **Area:** limits
- **Class:** CRASH
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `FullHeapTest.madeUpLanguagesLeaveNothingBehind`

**How it showed.** It is a cousin of [the patterns of dates](patterns-of-dates-filled-the-heap-for-good.md). We did not go on until a node ended.

**Cause.** The date library keeps the names of months and days for each locale, without a bound. `X-Trino-Language` can name any number of locales, each with tens of kilobytes of private parts.

**Fix.** `Languages` replaces a language that the JDK does not list by the nearest that it does, of which there are about a thousand. The test failed when that was taken out.

**Cost.** The extensions of a language tag, such as `-u-nu-thai`, are ignored unless the JDK lists the whole tag.

**Second look.** By reading, every tag, also a malformed or a purely private one, ends as a listed language or as none.
