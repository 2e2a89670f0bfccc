package dev.weft.store.maintenance;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.FileRef;
import dev.weft.store.disk.FilesByGroup;
import dev.weft.store.disk.FilesByGroup.Amount;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.GroupView;
import dev.weft.store.maintenance.SweepOrder.Edit;
import dev.weft.store.maintenance.SweepOrder.Holding;
import dev.weft.store.maintenance.SweepOrder.Kept;
import dev.weft.store.maintenance.SweepOrder.Report;
import dev.weft.store.transfer.CopyReceiver;
import dev.weft.store.transfer.FileRefs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compares this node's disk with the leader's list of the live files in the node's groups. It deletes garbage, and has
 * missing copies fetched.
 */
public final class Sweeper {
    private static final int DELETIONS_PER_SWEEP_MAX = 10_000;

    /** The stamp of a list whose editing failed. It matches no order, since the stamps of real lists are odd. */
    private static final long BROKEN_LIST = 2;

    /** The states of one group's list and of its good copies. */
    private record Versions(long listed, long good) {}

    private final String self;
    private final LocalCopies copies;
    private final GroupView view;
    private final CopyReceiver copyReceiver;
    private final Repairer repairer;
    private final Scrubber scrubber;
    private final Neighbours neighbours;

    private final FilesByGroup listed = new FilesByGroup();

    /** The groups whose good copies were last found to be just the listed files. A sweep passes over them until either changes. */
    private final Map<Integer, Versions> matched = new HashMap<>();

    private long listStamp = SweepOrder.EMPTY_LIST;
    private long sweptRevision;
    private volatile long lossesAtLastSweep = -1;

    public Sweeper(
            String self,
            LocalCopies copies,
            GroupView view,
            CopyReceiver copyReceiver,
            Repairer repairer,
            Scrubber scrubber,
            Neighbours neighbours) {
        this.self = self;
        this.copies = copies;
        this.view = view;
        this.copyReceiver = copyReceiver;
        this.repairer = repairer;
        this.scrubber = scrubber;
        this.neighbours = neighbours;
    }

    public void serve(Rpc rpc) {
        rpc.handleWithBytes(SweepOrder.EDIT, edit -> {
            edit(edit.value(), edit.data());
            return RpcMessage.of(null);
        });
        rpc.handle(SweepOrder.RUN, this::run);
        rpc.handle(SweepOrder.CONFIRM, _ -> copies.losses() == lossesAtLastSweep);
    }

    private synchronized void edit(Edit edit, ByteBuffer files) {
        if (edit.fromStamp() != SweepOrder.EMPTY_LIST) {
            requireList(edit.fromStamp());
        }
        // If this fails half way, no order may go with what is left.
        listStamp = BROKEN_LIST;
        (edit.fromStamp() == SweepOrder.EMPTY_LIST ? listed.groups() : edit.droppedGroups())
                .forEach(listed::removeGroup);
        listed.addAll(FileRefs.read(files));
        FileRefs.read(files).forEach(listed::remove);
        listStamp = edit.toStamp();
    }

    private Report run(SweepOrder sweepOrder) {
        copyReceiver.fence(sweepOrder.groupsRevision());
        long revisionAtStart = view.revisionAtStart();
        synchronized (this) {
            requireList(sweepOrder.listStamp());
            // A delayed order may be from before we joined a group, and would take that group's files for strays.
            if (sweepOrder.horizon().revision() < Math.max(sweptRevision, revisionAtStart)) {
                throw new ClusterException("The order to sweep is out of date");
            }
            sweptRevision = sweepOrder.horizon().revision();
            lossesAtLastSweep = copies.losses();
            copies.deleteLeftDrafts();
            deleteGarbage(sweepOrder);
            // Audits come first, so that any damage which a finished audit has found shows as missing below.
            Set<Integer> audited = scrubber.audit(sweepOrder.audits());
            List<FileRef> missing = new ArrayList<>();
            Map<Integer, Holding> holdings = new TreeMap<>();
            for (int group : groupsHere()) {
                holdings.put(group, holding(group, sweepOrder, missing));
            }
            matched.keySet().retainAll(holdings.keySet());
            List<FileRef> toFetch = new ArrayList<>(missing);
            sweepOrder.unlisted().stream()
                    .filter(file -> !isGarbage(file, sweepOrder))
                    .forEach(toFetch::add);
            repairer.assign(toFetch, sweepOrder.pace());
            expire(sweepOrder, missing);
            neighbours.update(sweepOrder.neighbours());
            return report(holdings, audited);
        }
    }

    private void deleteGarbage(SweepOrder sweepOrder) {
        int deleted = 0;
        Iterable<FileRef> unmatched = FluentIterable.from(copies.good().groups())
                .filter(group -> !versionsOf(group).equals(matched.get(group)))
                .transformAndConcat(copies.good()::in);
        for (FileRef file : Iterables.concat(unmatched, copies.damaged())) {
            if (isGarbage(file, sweepOrder) && deleted++ < DELETIONS_PER_SWEEP_MAX) {
                if (file.id().isKept() || hasLeft(file.group())) {
                    copies.retire(file);
                } else {
                    copies.delete(file);
                }
            }
        }
    }

    /** Whether the group lives on without this node. Its files are then kept whatever they are, since they may be needed still. */
    private boolean hasLeft(int group) {
        return CopyGroup.in(view.current(), group)
                .filter(found -> !found.nodes().contains(self))
                .isPresent();
    }

    /** Kept copies expire only here, where it is known which of them may be wanted: not while there is no catalog, say. */
    private void expire(SweepOrder sweepOrder, List<FileRef> missing) {
        if (sweepOrder.horizon().uncertainUpTo() == 0) {
            Set<Integer> spared = new HashSet<>(Sets.difference(copies.kept().groups(), sweepOrder.clearedGroups()));
            missing.forEach(file -> spared.add(file.group()));
            copies.kept().expire(spared, DELETIONS_PER_SWEEP_MAX);
        }
    }

    private boolean isGarbage(FileRef file, SweepOrder sweepOrder) {
        boolean mayBeLastCopy = !sweepOrder.clearedGroups().contains(file.group());
        return sweepOrder.horizon().covers(file) && !listed.contains(file) && !mayBeLastCopy;
    }

    private Set<Integer> groupsHere() {
        Set<Integer> groups =
                new TreeSet<>(Sets.union(listed.groups(), copies.good().groups()));
        copies.damaged().forEach(file -> groups.add(file.group()));
        return groups;
    }

    private Versions versionsOf(int group) {
        return new Versions(listed.versionOf(group), copies.good().versionOf(group));
    }

    /** Compares one group's copies with its list, and adds those that it lacks to all that are missing. */
    private Holding holding(int group, SweepOrder sweepOrder, List<FileRef> allMissing) {
        // The versions are taken first, so that a change during the comparison has the group compared again.
        Versions versions = versionsOf(group);
        Amount onDisk = copies.good().amountIn(group);
        if (versions.equals(matched.get(group))) {
            return new Holding(onDisk, listed.amountIn(group).files(), 0, 0, Optional.empty(), false, List.of());
        }
        List<FileRef> good = copies.good().in(group);
        List<FileRef> surplus =
                good.stream().filter(file -> !listed.contains(file)).toList();
        List<FileRef> unlisted =
                surplus.stream().filter(file -> !isGarbage(file, sweepOrder)).toList();
        List<FileRef> missing =
                listed.in(group).stream().filter(file -> !copies.has(file)).toList();
        List<FileRef> lost = missing.stream().filter(repairer::isLost).toList();
        if (surplus.isEmpty() && missing.isEmpty() && versions.equals(versionsOf(group))) {
            matched.put(group, versions);
        }
        allMissing.addAll(missing);
        return new Holding(
                onDisk,
                good.size() - surplus.size() + unlisted.size(),
                missing.size(),
                lost.size(),
                lost.stream().findFirst(),
                missing.size() > lost.size() && repairer.isHeldUpIn(group),
                sweepOrder.movingGroups().contains(group) ? unlisted : List.of());
    }

    private Report report(Map<Integer, Holding> groups, Set<Integer> audited) {
        Amount all = copies.good().amount();
        KeptCopies unneeded = copies.kept();
        return new Report(
                all.files(),
                all.bytes(),
                copies.freeBytes(),
                repairer.roomBytes(),
                groups,
                audited,
                new Kept(unneeded.bytes(), unneeded.groups(), unneeded.disk().device()));
    }

    private void requireList(long stamp) {
        if (stamp != listStamp) {
            throw new ClusterException("This node has another list of live files");
        }
    }
}
