# A replaced view lent its replacer's rights to its old owner

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** an independent test of accounts and clients
- **Reproduction:** none
- **Test:** `SharedSchemasTest.aViewBelongsToTheReplacerWhoseRightsItRunsWith`

**How it showed.** An administrator corrected a user's view with `CREATE OR REPLACE`, and then revoked her right to its table. She went on reading the table through the view, and could grant the view to others.

**Cause.** The view ran with its replacer's rights, but kept its old owner.

**Fix.** A view belongs to the user with whose rights it runs, so its replacer becomes its owner, as a model's does already. Its grants stay. To keep the old owner's rights instead would let a schema's owner borrow those of anyone who has a view there. The test fails on the code before the fix.

**Cost.** The old owner needs a grant to read the view, and to train her models of it. No grant lets others read her own views of it again, since she can no longer share it; its new owner must replace those too. The upgrade, and a restore of an older backup, pass on each view that was replaced earlier, and log its name; `ReplacedViewsTest` tries that step by itself.
