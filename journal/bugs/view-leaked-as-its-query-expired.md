# A view's withheld errors and figures were served uncut as the query expired

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G5, which holds now
- **Test:** `RestrictedQueriesTest.theLastPageStaysCutAfterTheEngineHasForgottenItsStatement`

**How it showed.** A reader who kept fetching the last page of her query got the hidden value in the error, and the bytes that were read.

**Cause.** Trino serves that page for up to a second after it has forgotten the query, and an unknown query was taken for unrestricted.

**Fix.** A page of a query that the engine does not know is cut, however the query came to be forgotten. The system's own queries are judged by the query itself, without a lookup. The test needs the new interface, so it was seen to fail with the old rule put back, not on the old build.

**Cost.** In that last second, an ordinary statement's page loses its figures and its error's text too.

**Second look.** By reading: the mark lasts as long as the engine's record, and a page without that record is cut. Nothing was found.
