# A leader seated dead workers, and that panel could neither commit nor be replaced

- **Area:** catalog
- **Class:** HANG
- **State:** fixed
- **Found by:** an independent test of bcc05fe3 (A303)
- **Reproduction:** A303
- **Test:** `LostWitnessesTest.aLeaderThatTakesLivingWitnessesForDeadSeatsNoDeadOnesInTheirPlace`, `WitnessSimulationTest.theManualsPromiseNeedsEachRule`

**How it showed.** Four of five workers died, and two returned. The catalog stayed stopped, and waited for the two that were dead.

**Cause.** A worker answers as a witness before it sends heartbeats. The keeper then counted one living worker, filled the panel up to three by the order of the ids, and asked only the old panel before it logged the new one.

**Fix.** A panel is named only if the old one and the new one have both just answered, from disks that take writes (`Reach`). A catalog that an earlier release has already stopped in this way [still needs `weft recover`](some-stops-cannot-be-told-from-a-loss.md), or the dead workers.

**Cost.** One more round of calls before each change of the panel.

The test on real gateways was seen to fail without the fix.
