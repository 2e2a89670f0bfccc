# A password or a key in a malformed `run_command`, or in its parameter, was kept in the list of queries

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a reviewer, in a second look at another fix
- **Reproduction:** none
- **Test:** `RightsTest.noPasswordOrKeyIsRecordedHoweverItsStatementIsWritten`

**How it showed.** `system.runtime.queries` showed the password of a `run_command` whose text was mistyped, too short a password, over 64 kB or given as `?`. So did `PREPARE` of an `EXECUTE IMMEDIATE`, and `EXPLAIN` or `PREPARE` of a `CREATE CATALOG` with an unquoted key. Two of these reached the audit log. It was shown on a running cluster before the fix, and the test fails with the fix taken out.

**Cause.** [Only a statement that fails as it is parsed](malformed-statement-recorded-its-secret.md) is recorded without its secrets, and these were well formed on the outside.

**Fix.** The command in a call is parsed together with the call. A parameter in the call is refused, and so are the two statements inside `EXPLAIN` or `PREPARE` that Trino would not run there anyway.

**Cost.** `run_command` takes no parameters, and `CREATE CATALOG` cannot be explained.

**Second look.** By reading, the refusals come during parsing, reach through any depth of `EXPLAIN` and `PREPARE`, and leave alone a parameter outside the call. No further spelling was run.
