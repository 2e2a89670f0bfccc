# With one or two workers, a gateway and its clone could each lead a catalog of their own

- **Area:** catalog
- **Class:** LOSS
- **State:** fixed
- **Found by:** a reviewer of the witnesses
- **Reproduction:** none
- **Test:** `ClonedGatewayTest.aSingleWitnessThatVouchedForACloneHelpsTheOriginalNoMore`

**How it showed.** While one gateway was absent, the clone of a second rejoined with the witness's word, and confirmed a change that the witness missed. The original and the absent one then elected a leader with the witness, and answered without that change.

**Cause.** The absent gateway had not heard that the original was superseded.

**Fix.** A gateway that rejoins tells the witnesses its incarnation, and they pass that on with every promise. A majority outside the core needs such a promise to elect, and so learns of it. The simulation has no clones.

**Cost.** A witness keeps `cluster/lives.json`, and writes it at each such rejoin.
