# A message of over 1 GB counted as a broken link, and was sent again for ever

- **Area:** jobs
- **Class:** HANG
- **State:** fixed
- **Found by:** the outside check of ad0d0f4c
- **Reproduction:** I5, which holds now: the job finishes
- **Test:** `LargeMessagesTest`

**How it showed.** A job with long bags of long vectors failed in every attempt, and blamed a healthy node.

**Cause.** The receiver took a length of over 1 GB for a damaged header, and the sender knew of no limit.

**Fix.** Both ends share one limit, the 2 GB that a buffer can hold. The sender refuses more, for keys and for blocks alike, with a message that says what to change. That is no fault of the cluster, so it fails the job in its third attempt. No job with a message of over 2 GB was run. Both tests failed with the receiver's old limit and no check at the sender. The reproduction fails on ad0d0f4c.

**Cost.** None.

**Second look.** By reading, both kinds of message take their length from the one check, and the receiver accepts exactly what that lets through. No large message was sent.
