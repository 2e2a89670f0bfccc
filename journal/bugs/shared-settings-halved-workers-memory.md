# `dedicated = true` in the shared `node.conf` took over half of every worker's training memory

- **Area:** jobs
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** H6, which holds now
- **Test:** `SharedSettingsTest`

**How it showed.** A worker of 12 GB had a training budget of 3.2 GB, not 7.2 GB.

**Cause.** The launcher gave a dedicated gateway's heap to every node with that option, though only a gateway heeds it.

**Fix.** With that option, the launcher first asks the program whether this node is among the gateways. On ad0d0f4c the test fails, for the worker's heap, and so does the reproduction.

**Cost.** A node with that option starts one more short-lived JVM.

**Second look.** By reading, the question is answered before the node opens anything, and a probe that fails leaves the old behaviour. Nothing was found.
