# `weft recover` founded an empty cluster if the survivor was silent for three seconds

- **Area:** catalog
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B9, which holds now
- **Test:** `CatalogRecoveryTest.aRecoveryWithoutTheOnlySurvivorIsRefused`, `ReplicaTest.aGatewayOfAnotherClusterIsNotFollowed`

**How it showed.** Two empty gateways named a new cluster, and the survivor followed them while it answered from its own catalog. The command exited with 0.

**Cause.** A forced recovery accepted empty logs, the command did not wait for the outcome, and a replica followed a leader of any cluster.

**Fix.** A recovery is refused if no gateway that answers has a catalog. A folder that names a cluster never founds one. Every message between gateways names its cluster, and a stranger's votes and entries are refused. The command now waits for each gateway's decision, and fails if none went on.

**Cost.** `weft recover` exits with 1 when no gateway was waiting, and waits up to 20 s for one that is silent. Its calls have changed.

**Second look.** The check of the cluster's id now has a test, for votes, entries, images and handovers, and holds. The test fails without the check.
