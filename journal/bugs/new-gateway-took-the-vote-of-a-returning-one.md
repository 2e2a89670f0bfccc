# A new gateway took the vote of one that had just come back, and a dead one kept its own

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a tester of the operator's tools, on 8d073bea
- **Reproduction:** none
- **Test:** `GatewayFailureTest.aGatewayThatJoinedAsItLostItsVoteGetsThatOfARemovedOne`

**How it showed.** Two of five gateways died and were drained. One was started again while the other's replacement started. In one round of twelve the first then failed every statement, `weft status` showed five gateways up, and two more failures stopped the catalog.

**Cause.** A newcomer gets the vote of any gateway that was removed, and the change lasts as long as its catching up. Meanwhile the returning gateway found that it was still a voter, and joined. A gateway asks for a vote only until it has joined.

**Fix.** Every two seconds the leader looks for a running gateway that is a member and has no vote, and gives it that of a removed one, by the same joint consensus as a newcomer's. The leader decides this, since only its catalog is sure to know who is still a member.
If only one gateway was drained, and both it and its replacement are started at once, there is no vote to give. The one without then answers no statement until another is drained, or it is stopped.

**Cost.** None.

**Second look.** On three real gateways the race was brought about once, a second gateway was then killed and drained, and another was frozen for four seconds. The gateway without a vote answered within ten seconds, and none of 348 confirmed changes was missing. The new test passed 15 times of 15 on busy cores, and by reading, the loop only ever swaps one voter for a member, by compare-and-set; moves and recoveries were only read.
