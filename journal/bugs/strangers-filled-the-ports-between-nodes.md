# A stranger's silent connections to a node's port stopped writes and training

- **Area:** limits
- **Class:** PROMISE
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** G20, which holds now; it depends on timing, so that proves little
- **Test:** `SocketRpcTest.silentStrangersAreFewAndKeepNoPeerOut`

**How it showed.** With 21,000 connections to a worker, inserts failed and a job lost six attempts.

**Cause.** Connections that had proved nothing were kept for 20 s, and shared the peers' places and the process's files.

**Fix.** A node keeps at most 1,024 `UnprovenConnections` on its three ports together. Beyond that the address that has most loses its oldest, so a peer gets in even from the same address. One that sends no greeting is closed after 5 s. The test failed when the limit was taken out.

**Cost.** None.

**Second look.** We read `UnprovenConnections`. A stranger can push out a peer only from the peer's address, or from over a thousand addresses, and within the moment of its handshake.
