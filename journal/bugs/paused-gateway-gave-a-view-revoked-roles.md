# Without passwords, a paused gateway gave a view revoked roles beside newer rows

- **Area:** access
- **Class:** WRONG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (G318)
- **Test:** `PlantedSecretTest.rolesAreThoseOfTheSnapshotAndNotOfAnEarlierMoment`. It failed without the fix. It parts the two moments by a transaction; the paused gateway is tried only by the outside script.

**How it showed.** A role was revoked and a row added for it while a gateway was paused. A statement that was then sent there read the row through `current_groups()`, 12 times in 12.

**Cause.** A session took its roles from what its gateway last knew, and the statement took its snapshot later. With passwords the same could happen to a statement that waited in a queue.

**Fix.** `SessionRoles` gives a statement that asks for its roles [those of its own snapshot](../four-kinds-of-hole.md#the-roles-of-a-statement).

**Cost.** Such a statement needs a majority of the gateways, and in a transaction one more round trip.
