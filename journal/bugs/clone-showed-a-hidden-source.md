# A clone showed the categories and keys that its original hid

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G13, which holds now
- **Test:** `RightsTest.neitherACloneNorAReplacedTableOpensWhatWasHiddenSince`

**How it showed.** After a view was narrowed, its reader was refused the model's inputs, and got them from a later clone. `EXPLAIN TRAIN ... FOR 64 EPOCHS` also gave her the source's exact number of rows.

**Cause.** The tables and views were compared with the clone's own date, not with that of its inputs.

**Fix.** A model's rights record when its inputs were fitted, and a clone inherits that. For a clone of an earlier release, the oldest model with the same inputs gives the date. A table that is replaced now counts as new, as a view does. Explaining a number of epochs takes the right to read the source. Whoever may really train for an epoch can still count its iterations.

**Cost.** The record of an object's rights has a new field, `contentSince`. After `CREATE OR REPLACE TABLE`, only a model's owner and administrators see the inputs that were fitted to the old table.

**Second look.** Renaming the source's schema away and back, on a cluster, closes the inputs. The clone of a dropped original is [now mended](old-clone-outlived-the-date-of-its-inputs.md); what the length of a job tells of the rows is part of the model, and the guide now says so.
