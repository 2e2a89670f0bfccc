# A clone or a promotion into a role's model opened the source to all members

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a review of roles as owners, before their release
- **Test:** `TeamsTest.aCopyInThePlaceOfARolesModelOpensNoSourceToTheRole`

**How it showed.** A member promoted her own model, over a table that only she could read, into her team's. Once that table was dropped, every member could read `m.inputs`. `CREATE OR REPLACE MODEL ... CLONE` did the same.

**Cause.** An owner needs a right only to what is left of past sources, since she once read them. A handover marks a model where that is untrue, but these two statements also give one person's model to a role.

**Fix.** Both mark the model as a handover does, if the role cannot read a source that is new to it. A rebuild of a table that had fed the role's model is not new, or each promotion after a run of dbt would have shut the team out.

**Left.** An import is not judged so. Whoever holds the file can show its encoding to anyone.
