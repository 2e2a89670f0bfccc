# One damaged identity file kept the whole cluster down after a loss of power

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** K1, which holds now
- **Test:** `IdentityTest.eitherCopyMayBeEmptiedChangedOrRemoved`

**How it showed.** All gateways lost power, and one came back with an empty `identity.json`. It refused to start, and the other two waited for it.

**Cause.** The file had one copy, and nothing else on the disk says which node it is.

**Fix.** The identity is kept twice. A copy that is damaged, unreadable or missing is written again from the other, and the node starts even if that write fails.
So a removed `identity.json` no longer makes a new node either. A newer format in either copy is refused, and is never taken for damage. If neither copy is sound, the node
refuses to start and changes nothing. `lives.json` was already learned again from the other gateways, and the secret is for an operator to replace.

**Cost.** A node's folder has one more file, `cluster/identity-spare.json`. A folder that is copied into place and loses power before the system has written it may still lose both copies.

**Second look.** By reading: one damage still needs an operator, a flipped bit that turns the format's digit into a higher one. That cannot be told from a newer release's mark, so the node refuses, and changes nothing.
