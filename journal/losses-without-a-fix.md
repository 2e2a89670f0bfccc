# The two losses that are left, and why we think that no fix exists

Any loss can be prevented by confirming nothing. So a *fix* here is a change that prevents the loss and keeps these three things, which release 19a2af73 documents and its tests demand:

- **Serving.** A cluster of three gateways serves while any one gateway and any one worker are down or cut off, also after another has been paused. With five nodes, that is the majority's side of a cut.
- **One gateway** is a permitted cluster, whose catalog has one copy, on that gateway's disk.
- **Replacing.** A node whose disk was replaced rejoins with no operator, and writes go on.

## A gateway that is resumed from a snapshot of its memory

[Witnesses](witnesses.md) fix this with three workers or more. [The rest](bugs/gateway-resumed-from-memory-forgets-commits.md) has two cases.

**Three gateways A, B, C, and at most two workers V, W.** Take these runs, leaving out the workers that do not exist.

1. C and W are cut off. B's machine is snapshotted. A, B and V confirm a change, as *serving* demands. A and V are cut off, B is resumed from the snapshot, and C and W reach it again.
2. The same, but B is only paused from the snapshot on, and nothing is confirmed.

B, C and W are the same in every bit in both runs, and so are their clocks. In the second, *serving* demands that they answer. So they answer in the first, without the change. No protocol escapes this, since it assumes none.
With three workers it fails, because the two sides then share a worker.

The first reader of this argument objected that a binding seat closes the gap. It does, by giving up *serving*: A, B and V confirm nothing in the first run. The usual cluster of five nodes would then stop on both sides of every second cut
that takes a gateway and a worker, and after every second such pair of deaths. So would any other rule, in some run in which nobody has forgotten anything. A sign from the hypervisor is outside the argument, but a machine need not give one.

**One gateway.** The snapshot holds the only copy of the catalog, so resuming it takes every copy of the later changes away. A witness keeps only an entry's name, so even a binding one could report that loss sooner, and not prevent it. To prevent it, another machine must sync each entry before it is confirmed,
and that machine is what we call a second gateway.

## Old disks that all return at once

[The bug's file](bugs/writes-are-lost-if-disks-replaced-in-turn-return-together.md) has the argument, and its second reading. Until the old disks return, the history is that of disks that were replaced in turn, in which *replacing* demands that writes go on. After they return, no running node has the bytes.
A disk that is merely not mounted is told from a replaced one wherever the machine keeps a record outside the folder. A new container with an empty folder keeps none, and is the same in every bit in both cases.

## The second reading
