# TLS between nodes

**The problem.** Encrypted links used a key exchange and a record format of our own. Fuzzing had found nothing in them, but no reviewer should have to
take that on trust, and their keys followed from the secret, so whoever got it later could open recorded traffic. Every node's certificate
for HTTPS also held the authority's own key, and could sign others.

## Options

| Option | Verdict |
|---|---|
| `SSLSocket` | Not built. It takes heap arrays and streams, so every block would be copied once more, and the plain path would change with it |
| A native library, as Netty's | Not built. It is a binary for each platform, and the JDK's AES-GCM already uses the processor's instructions |
| **`SSLEngine` on the same blocking channel** | Built, as `TlsChannel`. A link in the clear runs the same code as before |

The greeting and the proofs of the secret stay in front of TLS. They cost a round trip, but a stranger never reaches the certificate parser or costs a
signature, and a node with the wrong secret or without `--encrypt` is told so in words. TLS takes nothing from them: each end checks that the other's
certificate was signed by the authority and names the node that was greeted.

The authority's key still follows from the secret, so that there is only one file to copy and clients' `weft.pem` stays valid. Each process makes its own
random keys. The JDK has no public way to write a certificate, and Airlift's builder only signs a key with itself, so we use Bouncy Castle for that alone.

## What it costs

One link over loopback, with 1 GB in messages of 1 MB, on a shared machine with a load of 45 to 70. So only the processor times mean much. Old and new ran in turn:
six times each encrypted, and three times in the clear. The old is adcab20e, and the new 28845bd9.

| | Clear, old | Clear, new | Our records | TLS |
|---|---|---|---|---|
| Sending, ns a byte | 0.22 to 0.26 | 0.20 to 0.24 | 0.51 to 0.64 | 0.46 to 0.56 |
| Receiving | 0.14 to 0.17 | 0.13 to 0.16 | 0.48 to 0.58 | 0.47 to 0.58 |
| GB/s | 1.6 to 3.3 | 1.5 to 3.6 | 0.7 to 1.7 | 0.8 to 1.9 |
| Accepting a link, ms: the first | 5 to 9 | 6 to 8 | 6 to 13 | 43 to 83 |
| The next 20 | 0.6 to 0.7 | 0.6 to 0.8 | 0.6 to 1.2 | 8 to 10 |
| After 400 | 0.05 to 0.09 | 0.10 to 0.11 | 0.10 to 0.17 | 1.4 to 2.3 |

We expected TLS to be slower for each byte, and it is not: it moves four records in a system call, where ours moved one. The price is in opening links, and
half a second to a second and a half at each start for making the keys. A gateway that 400 nodes call at once spends about 1.5 s on them. We have not tried that on real machines.

For a whole job it comes to little. Two local nodes of two threads trained three layers of 1,024 for 60 batches of 1,024 rows, at b57673cf on eight quiet cores, in turn with and without `--encrypt`. In the clear that took 2.11, 1.98 and 1.98 s, and
8.1, 7.7 and 7.9 s of processor time. Encrypted it took 2.21, 2.08 and 2.01 s, and 8.9, 8.4 and 8.1 s. That is 4% slower and 8% dearer. The very first job, before the cipher's code was compiled, took 4.1 s against 2.9.

`EncryptedLinkTest` damages a stream in seven ways at each byte, each time on a new link. That is 650 cases where the fuzzer of our own records had 100,000, but each must open exactly the records before the damage.
It showed that the JDK ignores the two bytes of a record's header that once gave the version, as TLS 1.3 allows.

The JDK changes keys every 137 GB and expects the receiver to answer, even on a link that only carries blocks one way. So a reader must be able to write.
`EncryptedLinkTest` lowers that limit to a megabyte.
