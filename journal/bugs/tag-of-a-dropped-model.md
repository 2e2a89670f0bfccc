# A read of a dropped model's tag was told to name the version by its number

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the check of the promises
- **Reproduction:** none
- **Test:** `models/versions.sql`

**How it showed.** In a run of [the outside checker](../promise-checks.md), a client read `FOR VERSION AS OF 'published'` of a model that another had dropped a second before.
The error was `NOT_SUPPORTED`, "Name a version by its number", although tags are supported and no number would have helped. No rule failed, since the read was rightly refused.

**Cause.** The tag was resolved before the table. A schema that is not a model's has no tags, and neither has one that does not exist.

**Fix.** That error is given only for a table that exists. Any other name gets the usual error for a missing schema or table.
The script fails at that statement on the build before the fix.

**Cost.** None.

**Second look.** On a running node, a tag of a missing model gave the missing schema, and a tag of an ordinary table still asked for a number.
