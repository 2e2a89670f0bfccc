# Saves and third copies filled one disk while others had room, which cost the job its attempt

- **Area:** store
- **Class:** PROMISE
- **State:** fixed
- **Found by:** a run of 45dc9e81 on 100 machines
- **Reproduction:** none
- **Test:** `RoomTest`

**How it showed.** With disks three quarters full, a job lost two attempts.

**Cause.** Copies went to fixed groups until a disk refused one. That disk then had no room for the draft of its own node's next save.

**Fix.** A large file [asks for room first](../room-for-saves.md), and goes where most is left. A third copy waits.
