# One rack could get most of the witnesses, so that its loss stopped the catalog

- **Area:** catalog
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of 377fade0 (Y10)
- **Reproduction:** Y10
- **Test:** `PanelTest.aRackWithMostWorkersGetsOneSeatOfThree`

**How it showed.** Three racks had a gateway each, and three, one and one workers. The loss of the first stopped all writes.

**Cause.** Five workers always got five seats, wherever they were.

**Fix.** The panel has three seats where five would give most to a rack or machine with a minority of the gateways, and three would not. With only one worker elsewhere no choice helps, since a single seat does not bind.

**Cost.** While a gateway is absent, such a panel survives one death at a time, not two.
