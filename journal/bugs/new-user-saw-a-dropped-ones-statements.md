# A new user saw the recent statements of a dropped user of the same name

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RightsTest.aNewUserSeesNoStatementOfADroppedOneOfTheSameName`

**How it showed.** `system.runtime.queries` showed her their texts for some minutes. It was shown on a running cluster before the fix, and the test fails with the fix taken out.

**Cause.** Trino shows users whatever bears their name, without asking. And a role that had the name in between erased the record that it had been used.

**Fix.** A gateway notes the catalog's revision as each statement arrives, and `QueriesTable` leaves out what came before the account. Dropping such a role puts the record back. [She cannot kill them](new-user-killed-a-dropped-ones-statement.md) either.

**Cost.** None.

**Second look.** By reading, a statement that expires during the listing is left out, and one whose arrival is not yet noted has only just come.
