# A dead gateway's survey kept its memory for an hour

- **Area:** models
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the author of the budgets for fitting, before any release had them
- **Reproduction:** none
- **Test:** `SurveyCollectorTest.aSurveyThatItsGatewayHasForgottenIsDroppedWhenAnotherBegins`

**How it showed.** After its gateway had been killed, a `CREATE MODEL` over wide arrays was refused by the others too: "other statements hold its memory".

**Cause.** Only a scan's gateway drops its shares, and an abandoned one is kept for an hour, since a live gateway may wait that long for its slowest node.

**Fix.** A node that begins a survey asks the gateways of those that it still holds. It drops each whose gateway has forgotten it, or neither answers nor counts as alive.

**Cost.** A call for each other survey on the node. A gateway that was only paused may have to read its source again.
