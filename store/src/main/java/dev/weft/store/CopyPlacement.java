package dev.weft.store;

import java.util.OptionalLong;

/**
 * How many copies a new file gets, and where. Two copies never share a machine.
 *
 * @param copies how many copies to make, if that many machines are up
 * @param minCopies the write fails rather than make fewer. Only a cluster with fewer machines than {@code copies} up
 *     ever makes fewer than {@code copies}, and it makes the rest when it can
 * @param key if absent, the file goes to a copy group of the writer's own. One with three copies goes elsewhere while
 *     each of those has a node that is down, and a large one that is not kept while one is short of room
 * @param kept whether the copies stay for the time of retention once nothing needs the file, while there is room
 * @param canWait whether the write fails rather than take room that a job's next saves may need
 */
public record CopyPlacement(int copies, int minCopies, OptionalLong key, boolean kept, boolean canWait) {
    public CopyPlacement {
        if (minCopies < 1 || copies < minCopies) {
            throw new IllegalArgumentException("Cannot keep " + copies + " copies, and at least " + minCopies);
        }
    }

    public CopyPlacement(int copies, int minCopies, OptionalLong key, boolean kept) {
        this(copies, minCopies, key, kept, false);
    }

    /** The placement of a file that is deleted as soon as nothing needs it. */
    public CopyPlacement(int copies, int minCopies, OptionalLong key) {
        this(copies, minCopies, key, false);
    }

    /** The placement of table files: three copies, and never fewer than two unless the cluster has only one machine. */
    public static CopyPlacement table() {
        return new CopyPlacement(3, 1, OptionalLong.empty(), true);
    }

    /** As many copies as asked for or as there are machines up, but never just one if the cluster has two machines. */
    public static CopyPlacement upTo(int copies) {
        return new CopyPlacement(copies, 1, OptionalLong.empty());
    }

    /** The placement of a model's version: two copies on two machines, or else the write fails. */
    public static CopyPlacement modelVersion() {
        return exactly(2);
    }

    public static CopyPlacement exactly(int copies) {
        return new CopyPlacement(copies, copies, OptionalLong.empty());
    }

    /** One copy, on the writer's disk, of something that can be computed again. */
    public static CopyPlacement scratch() {
        return exactly(1);
    }

    /** Files with equal keys go to the same nodes, whoever writes them, while those nodes are up. */
    public CopyPlacement byKey(long key) {
        return new CopyPlacement(copies, minCopies, OptionalLong.of(key), kept, canWait);
    }

    public CopyPlacement thatCanWait() {
        return new CopyPlacement(copies, minCopies, key, kept, true);
    }

    /** Like {@link #byKey}, but the turns 0, 1, 2 and so on of one series, such as a table's buckets, are dealt evenly over the nodes. */
    public CopyPlacement inTurn(int series, int turn) {
        return byKey(((long) series << Integer.SIZE) | Integer.toUnsignedLong(turn));
    }
}
