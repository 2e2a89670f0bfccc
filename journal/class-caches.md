# Starting from cached classes

**The problem.** `weft sql -e 'SELECT 1'` took 2 s and `weft local start` 30 s. A command loads 7,400 classes and a node over 20,000, and each is inflated, parsed and verified at every start.

**Which cache.** JDK 25 has two forms of one thing. `-XX:AOTCache` is made from a recorded run of exactly these jars, on this JDK. An archive is made from a plain list of class names, and can link them ahead of time as well. We use the second:

- A list fits any JDK and any processor, and a stale one costs only time. So the build makes it once, by a short run of one node, and it ships. No machine has to run a node in order to make its cache.
- The cache is made by a JVM without agents, and holds no profiles or machine code.
- It covers only the libraries, which come first on the class path. So the lists outlive a rebuild. Our own classes are about a tenth of all.

**The agents.** Classes that are linked ahead of time are loaded before any agent runs. Trino's wrong answers would come back without a word. So a node's cache is not linked. The JVM then shows each class to the agents, and takes the cached
one only if they leave it alone. One agent used to add its jar to the boot class path from its manifest, which turns off the cache for all libraries. The launcher now names it there.

**Safety.** The caches lie in the user's own folder, so the installation may be read-only. A name holds a checksum of the JDK, the jars' paths, sizes and times, the list and the flags. One process at a time makes a cache, and renames it into place.
The JVM checks its CRC, and starts without it if that fails. A damaged cache is not made again until it is deleted.
Making a node's cache took 652 MB and 45 processor seconds, which no budget counted. So a node has it made only where its machine or container has 900 MB beyond the node's own.

**Installations cannot share a cache.** At first the name left out the installation's path, since the JVM accepts a cache for equal jars in another folder. But it then opens the jars at their old paths.
Once the copy that had made the cache was deleted, running nodes of another copy failed queries with `error in finding JAR file`, and no node started. So each build now makes its own caches.

**Measured** on a Zen 5 EPYC with a load of 70 to 90 on 32 cores, so we went by processor time. Single runs.

| `weft sql -e 'SELECT 1'` | Processor seconds |
|---|--:|
| No cache | 2.1, 2.3 |
| The cache | 1.2, 1.2 |
| The cache, with the optimizing compiler on | 1.9, 1.9 |

| Three gateways, until `local start` returns | Processor seconds | Wall |
|---|--:|--:|
| No cache | 157 | 51 |
| The cache | 133 | 37 |
| The cache, and the kernels warm up once the node serves (chosen) | 106 | 27 |
| The cache, and the warm-up rests four fifths of the time | 90 | 29 |
| The cache, and no warm-up | 80 | 34 |
| The same, with neither the optimizing compiler nor verification | 47 | 21 |

**Our wrong guess** was that loading classes is most of a node's start. 62% of the Java samples were in the kernels' warm-up. That runs them until they are compiled, which takes 4 s by itself, but 25 s when they queue behind all of Trino.
It now begins when the node serves, and so partly runs after `local start` has returned. A job's first attempt takes in such nodes, as it did. Resting was dropped, because the kernels were still cold 12 s later.
The last row is a bound and no option: a node needs that compiler, and it cannot be turned on later.
