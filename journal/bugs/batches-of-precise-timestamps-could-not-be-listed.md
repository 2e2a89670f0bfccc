# training_batch failed for an id that is a precise timestamp

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the core, on 8d073bea
- **Reproduction:** none
- **Test:** the script `feed/long-ids.sql`

**How it showed.** A model with an id of `TIMESTAMP(9)` or `TIMESTAMP(6) WITH TIME ZONE` trained, and listing a batch failed with "cannot be listed". The same tester found that the guide promised batches for as long as any version of their run is kept, where it takes theirs or a later one.

**Cause.** Ids travel as text, and `ScalarForm` had one only for timestamps that fit a long.

**Fix.** It writes and reads the others too. The guide and the message now say which versions keep a batch. The script fails on the code before the fix.

**Cost.** None.

**Second look.** Of 25 kinds of id, among them timestamps of up to twelve digits before 1970, with zones and with NULLs, the 15 that CREATE MODEL accepts were all listed with values that the source has. The other ten were refused with a clear message.
