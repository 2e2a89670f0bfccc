# `weft away` allowed the stop of a gateway that still ran its own clients' statements

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 45dc9e81 (B203)
- **Reproduction:** B203
- **Test:** `SickAndAbsentNodesTest.anAbsentGatewayFinishesWhatItsClientsHaveBegunAndTakesNothingNew`

**How it showed.** The documented restart of a gateway failed a long query there, after `weft away` had said that it could be stopped.

**Cause.** The node counted only tasks of other gateways' statements. It had to leave out its own, since the command's polls are among them.

**Fix.** It waits for its statements, transactions and transfers, and takes no new ones but an operator's (`AwayGate`). [The journal](../sick-nodes.md#a-gateways-own-clients) has the choices.
