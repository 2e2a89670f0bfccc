# Founding a cluster by a command

## The problem

Gateways that all start on empty folders are either a new cluster or an old one whose disks are missing, as in containers without their volumes. The two are the same in every bit.
Until 45dc9e81 the gateways guessed: they [listened for three seconds](bugs/empty-gateways-founded-a-second-cluster.md), and began a cluster if no worker of another spoke.
After a loss of power the gateways may well be up first, and a cluster may have no workers. They then showed an empty database, and confirmed writes that were gone when the disks came back.
[An earlier reading](losses-without-a-fix.md) had already said that only a step by the operator can tell the cases apart.

## The options

| Option | Why it lost or won |
|---|---|
| Listen for longer | No time is long enough for a worker that is down, and every first start pays it |
| A flag such as `--new-cluster` | It stays in the service file, and is still there on the day that the disks are missing |
| A mark outside the folder | `MountGuard` keeps one already. A new container has none |
| **A command that is given once** | Chosen. It costs every new cluster one step, and existing ones nothing |

## How the command works

`Founder` asks the named nodes for their lists of gateways, and then all of those. It refuses if one knows a cluster, if the lists differ, or if one stays silent, since that one may have kept its folder.
It does not know the workers, but they speak to the gateways twice a second, and each empty gateway notes those that belong to a cluster. So the command asks twice, three seconds apart. Then it gives each gateway the order.

**The order chooses nothing.** It only lets an empty gateway vote. Raft elects one leader, and the first commit names the cluster on condition that it has no name. So three commands at once give one cluster, and none needs a lock.
One that is cut short after a minority changes nothing, and after a majority the rest follow the leader as any empty gateway does.

**The order is kept in memory.** On the disk it would be a flag again: an image of a machine that was taken at that moment would found a cluster at every start. A gateway that restarts before the first entry needs the command again.

**The gate stays in `Rejoiner`.** The first plan was to start no replica until the order came, which would have left the catalog's package without a word about founding. But an empty gateway must also answer the others when they count lost disks,
and `weft recover` must reach it, so it would have needed a second rule for when to start. To refuse only the commit of the name was rejected before: by then three gateways have a log, which could be written over a folder that is put back.

**Clients are told too.** The SQL engine needs a catalog before it can open its port, so a waiting gateway would only have refused connections. `UnfoundedPage` holds the port meanwhile, with the same certificate.
It opens only once the gateway has heard that all the others are empty: one that has merely lost its own disk must not advise anyone to found a cluster. It answers statements with 412, because Trino's clients repeat a 503 for minutes.

**`weft local` keeps a file `unfounded`** from its first start until the founding, so a first start that is interrupted or names only some gateways is finished by the next. To ask whether the nodes' folders are empty would have been the old guess again.
With a secret that it has just made, no old worker can speak, so it leaves out the three seconds, which every new local cluster used to wait.

## What is left

An operator who gives the command while the disks are missing and all workers are down gets a second cluster. The old workers then refuse to join it, and keep their files.
