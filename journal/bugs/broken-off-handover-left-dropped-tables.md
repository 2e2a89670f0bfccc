# A schema's handover that broke off left its dropped tables to the former owner

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** a tester of the fix, before its release
- **Test:** `BrokenOffHandoverTest`. It failed without the fix.

**How it showed.** The gateway was killed during the handover of a schema with 60 dropped tables of an administrator's, and the statement was sent again. When the new owner later renamed the schema, the former one could bring back 58 of them, and read one.

**Cause.** [The first fix](former-owner-kept-a-schemas-dropped-tables.md) rewrote the tables' keys after the schema had passed, one transaction each. A second handover found that nothing changed hands, and did nothing.

**Fix.** The former owner's name is taken off the keys before the schema passes, and the new one's is put on afterwards. A second handover to the same receiver completes that.

**Cost.** Two transactions for each dropped table, in place of one. If a handover breaks off and is not sent again, the schema's owner loses some of others' dropped tables once she renames or drops the schema. Their owners and administrators keep them.
