# Tables that tied for the `max` of a union got unequal gradients

- **Area:** models
- **Class:** WRONG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** case e of F6, which holds now
- **Test:** `GradientTest.tablesThatTieForTheMaximumOfAUnionGetEqualShares`

**How it showed.** Three tied tables got 0.25, 0.25 and 0.5.

**Cause.** The maximum was folded in pairs, and each pair halved its gradient.

**Fix.** A union of three or more has one rule, which divides by the number of ties. The test shows the old shares too, for a model without the new rule.

**Cost.** `ModelDefinition` gains `evenTies`. Old models lack it, and keep their bits.

**Second look.** Read, with its test; nothing was found.
