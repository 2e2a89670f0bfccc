# Workers kept 10,000 compiled expressions, where gateways kept 1,000

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H15, which holds now
- **Test:** `FullHeapTest.workersKeepAsFewCompiledExpressionsAsGateways`

**How it showed.** After 4,500 new expressions a worker had 4,601 generated classes.

**Cause.** The setting was made only for gateways.

**Fix.** Every node gets it.

**Cost.** None.

**Second look.** By reading, the setting is made in one place, whatever the node's role.
