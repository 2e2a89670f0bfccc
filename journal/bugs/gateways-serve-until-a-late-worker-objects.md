# In a cluster with few workers, gateways on old disks can serve while the workers that know better are down

- **Area:** catalog
- **Class:** LOSS
- **State:** open
- **Found by:** the developers, who had admitted it in the documents
- **Reproduction:** none
- **Test:** `CatalogRecoveryTest.theOnlyGatewayThatIsPutBackWithOneOfThreeJurorsWaitsForTheOneThatKnowsBetter`

**How it showed.** One of three workers is down while a change is made. The only gateway and a second worker are put back, and start beside the first. They serve until the third returns. The only worker of a cluster is enough for the same, if it is down for the change.

**Cause.** No node that answers has a trace of the change, and those that answer must serve when nobody has forgotten anything.

**What was tried.** It is fixed for sound witnesses, [if they are three or more](most-gateways-served-from-their-past.md) [or two](few-or-replaced-witnesses-let-gateways-forget.md), and for one of four or six that is put back too. [The rest has no fix](../losses-without-a-fix.md#what-is-left-now) that keeps the cluster serving after ordinary failures.

**Until it is fixed.** Start the workers before any gateways whose disks were put back.
