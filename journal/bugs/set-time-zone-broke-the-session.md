# After SET TIME ZONE, every statement of the session failed

- **Area:** sql
- **Class:** PROMISE
- **State:** fixed
- **Found by:** not recorded
- **Reproduction:** none
- **Test:** the script `answers/casts.sql`

**How it showed.** The statement succeeded, and each later one failed with "The session property time_zone_id cannot be set".

**Cause.** `SET TIME ZONE` sets a hidden session property, which was not among those that a client may set.

**Fix.** `SessionProperties` allows it.

**Cost.** None.

**Second look.** On a running node, the property took effect when it was sent as a header, and a made-up zone was refused by its name.
