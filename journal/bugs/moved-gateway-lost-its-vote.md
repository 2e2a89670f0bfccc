# A gateway's folder at another address silently became a worker, and its seat could never be filled

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** B15, which holds now
- **Test:** `CatalogRecoveryTest.aGatewayBecomesAWorkerOnlyOnceItIsDrained`

**How it showed.** Two votes of three were left, `weft status` exited with 0, and there was nothing to drain.

**Cause.** Joining moved the member and deleted its old seat, which only a drain vacates.

**Fix.** A node that the catalog knows as a gateway does not start as a worker, and says to drain it first. That also covers a gateway that fails to resolve its own name. A seat that an older release has already deleted is not mended by this, but [by a later fix](worker-at-a-gateways-address-kept-its-vote.md), and `weft status` does not point out a vacant one.

**Cost.** None.

**Second look.** By reading, the refusal holds. A seat is now vacant only after the operator has drained its gateway; `weft status` was never promised to show that, and the guide now says that it does not.
