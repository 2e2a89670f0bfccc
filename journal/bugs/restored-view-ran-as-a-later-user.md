# A restored view or model ran as a later user of its owner's name

- **Area:** access
- **Class:** HOLE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (V6)
- **Reproduction:** V6
- **Test:** `ModelContentsTest.aRestoredViewOrModelDoesNotRunAsALaterUserOfItsOwnersName`

**How it showed.** A dropped user's view, restored with `--table`, gave the private table of a new user of that name to its readers. His model trained on it.

**Cause.** The restore cleared the owner in the rights, but not the view's definer or the user of the model's query.

**Fix.** `RestoredRights` asks of all three whether the name still stands for the same account. If not, the view or model runs as `joe (absent)`, a name that no user can have.

**Cost.** Where passwords are asked, a view or model from another cluster's backup must be replaced or cloned before it is read or trained.
