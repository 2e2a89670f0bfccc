# A new user could kill the statements of a dropped user of the same name

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** not recorded; it was found by reading
- **Reproduction:** none
- **Test:** `RightsTest.aNewUserCannotKillAStatementOfADroppedOneOfTheSameName`

**How it showed.** It was found by reading. In the test, `kill_query` let her past its check of rights for a statement of the dropped user.

**Cause.** Trino lets users kill whatever bears their name, without asking.

**Fix.** `KillOwnQuery` refuses the statements that [her list of queries leaves out](new-user-saw-a-dropped-ones-statements.md), by the same rule. The other way to end a statement is to delete its address, which has a random part that only its sender knows.

**Cost.** None.

**Second look.** Read: the procedure and the list of queries share one rule, and it is applied before Trino's own check. Nothing was found.
