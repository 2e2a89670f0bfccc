package dev.weft.store.maintenance;

import com.google.common.collect.Sets;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.store.FileRef;
import dev.weft.store.disk.FilesByGroup.Amount;
import dev.weft.store.maintenance.Scrubber.Audit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What a maintenance round tells one node, so that it can delete garbage and fetch the copies that it lacks.
 *
 * @param listStamp names the list of live files, sent beforehand, that the order goes with
 * @param groupsRevision when a group last changed
 * @param movingGroups those of the node's groups that are moving
 * @param unlisted files of those groups that another holder has and that may yet turn out to be alive
 * @param clearedGroups the groups whose unlisted copies the node may give up: its own, and those that it has reported
 *     and whose holders have sound copies of all their files. In any other it may have the last ones
 * @param audits groups whose copies the node must read again, because another node is waiting to give up its own
 * @param neighbours how many bytes each other node on the same disk keeps, if it keeps any
 */
record SweepOrder(
        long listStamp,
        CollectionHorizon horizon,
        long groupsRevision,
        List<Integer> movingGroups,
        List<FileRef> unlisted,
        Set<Integer> clearedGroups,
        Set<Audit> audits,
        Map<String, Long> neighbours,
        RepairPace.Share pace) {
    static final Endpoint<Edit, Void> EDIT = new Endpoint<>("store.list", Edit.class, Void.class);
    static final Endpoint<SweepOrder, Report> RUN = new Endpoint<>("store.sweep", SweepOrder.class, Report.class);

    /** Asks whether the node's last report still holds: it has not restarted since, and has found no copy bad. */
    static final Endpoint<Void, Boolean> CONFIRM = new Endpoint<>("store.confirm", Void.class, Boolean.class);

    /** The stamp of the empty list. */
    static final long EMPTY_LIST = 0;

    /** Turns one list of live files into another. It travels with the files to add, and then those to remove. */
    record Edit(long fromStamp, long toStamp, List<Integer> droppedGroups) {}

    /**
     * @param roomBytes how many bytes of copies the node could take
     * @param groups those in which the node has or lacks anything
     * @param audited those of the order's audits that were done before the rest of the report was made
     */
    record Report(
            long files,
            long bytes,
            long freeBytes,
            long roomBytes,
            Map<Integer, Holding> groups,
            Set<Integer> audited,
            Kept kept) {
        Holding of(int group) {
            return groups.getOrDefault(group, Holding.NONE);
        }

        Set<Integer> mentionedGroups() {
            return Sets.union(groups.keySet(), kept.groups());
        }
    }

    /** A node's {@link dev.weft.store.disk.KeptCopies}, and the disk that they lie on. */
    record Kept(long bytes, Set<Integer> groups, OptionalLong device) {}

    /**
     * @param onDisk the good copies that the node has, garbage included
     * @param held how many copies the node has that are not garbage
     * @param missing how many listed files it has no good copy of
     * @param lost how many of those it has found that nobody has
     * @param anyLost one of them
     * @param heldUp whether its tries to fetch the others fail, or stand still
     * @param unlisted if the group is moving, the held files that are not on the list
     */
    record Holding(
            Amount onDisk,
            long held,
            long missing,
            long lost,
            Optional<FileRef> anyLost,
            boolean heldUp,
            List<FileRef> unlisted) {
        static final Holding NONE = new Holding(Amount.NONE, 0, 0, 0, Optional.empty(), false, List.of());
    }
}
