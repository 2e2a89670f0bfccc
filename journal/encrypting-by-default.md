# Encrypting by default

Up to bcc05fe3, a cluster that asked its clients for TLS and a password sent its tables between its nodes in the clear, unless the operator gave `--encrypt`. The only reason was the price:
[a job was 4% slower and took 8% more processor time](tls-links.md), and its first run on new nodes 4.1 s against 2.9. That was not measured again.

Both ends of a link had to agree, which stood in the way three times. Gateways that are restarted with `--trust-clients`, to replace lost passwords, would stop asking and be refused by their workers. `weft found` and `weft recover` cannot know
what the nodes do. And `--encrypt` makes workers read the operator's certificate, which may be only on the gateways.

| Option | Why not |
|---|---|
| Make `--encrypt` the default as it is | All three. Workers' `/health` and `/metrics` would also turn to `https`, under every monitor's feet |
| Remember in a node's folder that it encrypted | The commands have no folder, and `--trust-clients` would mean two things |
| Encrypt if either end asks, and refuse nobody | Two nodes on which `--encrypt` was forgotten would speak in the clear. Today they are refused |
| **Three answers in the greeting** | Chosen |

The default, `USUAL`, encrypts with anybody who knows the secret. `--encrypt` is `REQUIRED`, and refuses an end that has not asked, as it did. Whatever has not asked follows the default's lead.
The greetings are signed, so nobody on the way can lower them.

The default leaves the engine's HTTP ports as they were. Nodes speak by calls, so only probes come there, no token crosses the network, and workers need no certificate but their own. In two minutes of sampling the sockets of small test clusters, no node connected to an HTTP port.

**Left.** While several gateways trust their clients, the links between them are clear. A node on which `--encrypt=false` is given alone goes unnoticed, since its links are encrypted all the same.

## Tried by someone who did not write it

Three gateways and a worker ran with the default, in one run. Under inserts and reads, a gateway and the worker were killed and restarted, another gateway was paused for 8 s, and a backup was taken. None of 133 reads missed a confirmed row or had one twice.
Two gateways then lost their disks. `weft recover` worked without `--encrypt`, and each gateway had all 153 confirmed rows and still refused a user without a grant. A table was restored from the backup. Lost passwords were not tried, and the links' bytes were not looked at.
