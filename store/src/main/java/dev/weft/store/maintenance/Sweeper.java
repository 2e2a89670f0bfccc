package dev.weft.store.maintenance;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.store.FileRef;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Compares this node's disk with the leader's list of the live files in the node's groups. It deletes garbage, and has
 * missing copies fetched.
 */
public final class Sweeper {
    private static final int DELETIONS_PER_SWEEP_MAX = 10_000;

    /** The stamp of a list whose editing failed. It matches no order, since the stamps of real lists are odd. */
    private static final long BROKEN_LIST = 2;

    private final String self;
    private final LocalCopies copies;
    private final GroupView view;
    private final CopyReceiver copyReceiver;
    private final Repairer repairer;
    private final Scrubber scrubber;
    private final Neighbours neighbours;

    private Set<FileRef> listed = new HashSet<>();
    private long listStamp = SweepOrder.EMPTY_LIST;
    private long sweptRevision;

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
    }

    private synchronized void edit(Edit edit, ByteBuffer files) {
        if (edit.fromStamp() == SweepOrder.EMPTY_LIST) {
            listed = new HashSet<>();
        } else {
            requireList(edit.fromStamp());
        }
        // If this fails half way, no order may go with what is left.
        listStamp = BROKEN_LIST;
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
            deleteGarbage(sweepOrder);
            // Audits come first, so that any damage which a finished audit has found shows as missing below.
            Set<Integer> audited = scrubber.audit(sweepOrder.audits());
            List<FileRef> missing =
                    listed.stream().filter(file -> !copies.has(file)).toList();
            List<FileRef> toFetch = new ArrayList<>(missing);
            sweepOrder.unlisted().stream()
                    .filter(file -> !isGarbage(file, sweepOrder))
                    .forEach(toFetch::add);
            repairer.assign(toFetch);
            expire(sweepOrder, missing);
            neighbours.update(sweepOrder.neighbours());
            return report(sweepOrder, missing, audited);
        }
    }

    private void deleteGarbage(SweepOrder sweepOrder) {
        int deleted = 0;
        for (FileRef file : Iterables.concat(copies.good(), copies.damaged())) {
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
            Set<Integer> spared = new HashSet<>(sweepOrder.doubtedGroups());
            missing.forEach(file -> spared.add(file.group()));
            copies.kept().expire(spared, DELETIONS_PER_SWEEP_MAX);
        }
    }

    private boolean isGarbage(FileRef file, SweepOrder sweepOrder) {
        boolean mayBeLastCopy = sweepOrder.doubtedGroups().contains(file.group());
        return sweepOrder.horizon().covers(file) && !listed.contains(file) && !mayBeLastCopy;
    }

    private Report report(SweepOrder sweepOrder, List<FileRef> missingFiles, Set<Integer> audited) {
        Multiset<Integer> missing = HashMultiset.create();
        missingFiles.forEach(file -> missing.add(file.group()));
        ListMultimap<Integer, FileRef> lost =
                Multimaps.index(Iterables.filter(missingFiles, repairer::isLost), FileRef::group);
        Multiset<Integer> held = HashMultiset.create();
        ListMultimap<Integer, FileRef> unlisted = ArrayListMultimap.create();
        long files = 0;
        long bytes = 0;
        for (FileRef file : copies.good()) {
            files++;
            bytes += file.size();
            if (!isGarbage(file, sweepOrder)) {
                held.add(file.group());
                if (sweepOrder.movingGroups().contains(file.group()) && !listed.contains(file)) {
                    unlisted.put(file.group(), file);
                }
            }
        }
        Map<Integer, Holding> groups = new TreeMap<>();
        for (int group : Sets.union(held.elementSet(), missing.elementSet())) {
            groups.put(
                    group,
                    new Holding(
                            held.count(group),
                            missing.count(group),
                            lost.get(group).size(),
                            lost.get(group).stream().findFirst(),
                            unlisted.get(group)));
        }
        KeptCopies unneeded = copies.kept();
        return new Report(
                files,
                bytes,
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
