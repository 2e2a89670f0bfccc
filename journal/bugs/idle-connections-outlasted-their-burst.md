# A burst of calls left dozens of sockets open for minutes

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the benchmark of a long night
- **Reproduction:** none
- **Test:** `ConnectionPoolTest`

**How it showed.** In the sixth night the leading gateway had 69 to 119 sockets, and about 60 when it neither led nor trained. The night allows some 33 more than before.

**Cause.** Up to 16 idle connections to each port of each peer stayed for two minutes, so a burst every two minutes kept them all. On the catalog's port each also has a thread. This was a level, and not a leak.

**Fix.** Two for each peer stay as before. The others close after 5 to 10 s.

**Cost.** A burst that comes later than that connects again, with a handshake. We did not measure that.
