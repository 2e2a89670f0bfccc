package dev.weft.store.maintenance;

import com.google.common.collect.Lists;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.NoMajority;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.CopyGroup.Holder;
import dev.weft.store.group.GroupSize;
import dev.weft.store.group.Regrouping;
import dev.weft.store.group.StandIns;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/** Starts and ends the moves of groups, reopens those that have become small, retires those that stay empty, and removes members that have drained. */
final class GroupMover {
    private static final Logger log = Logger.get(GroupMover.class);
    private static final int GRACE_PERIODS_BEFORE_RETIRING = 10;

    private static final int CHANGES_PER_TRANSACTION = 32;
    private static final Duration CONFIRM_TIMEOUT = Duration.ofSeconds(3);

    /** Only a move shows whether a node can fetch, so one that could not is left alone for a while. */
    private static final Duration SPARED_FOR = Duration.ofHours(1);

    private record Place(String node, int group) {}

    private final ClusterNode cluster;
    private final Executor executor;
    private final StandIns standIns;
    private final GroupSize size;
    private final Balancing balancing;
    private final StateTimers<String> silence;
    private final StateTimers<Place> refusal;
    private final StateTimers<Integer> emptiness;
    private final Map<String, Deadline> sparedUntil = new HashMap<>();

    GroupMover(ClusterNode cluster, Executor executor, Duration grace, GroupSize size) {
        this.executor = executor;
        this.cluster = cluster;
        this.standIns = new StandIns(cluster);
        this.size = size;
        this.balancing = new Balancing(cluster, standIns, size, this::couldNotFetch);
        this.silence = new StateTimers<>(cluster.clock(), grace);
        this.refusal = new StateTimers<>(cluster.clock(), grace);
        this.emptiness = new StateTimers<>(cluster.clock(), grace.multipliedBy(GRACE_PERIODS_BEFORE_RETIRING));
    }

    void act(Snapshot snapshot, List<CopyGroup> groups, CollectionHorizon horizon, MaintenanceFindings findings) {
        List<Member> members = Member.allIn(snapshot);
        Set<String> answered = findings.reports().keySet();
        Set<String> givenUp = silence.overdue(members.stream()
                .map(Member::id)
                .filter(id -> !answered.contains(id))
                .toList());
        Absence.allIn(snapshot).forEach(absence -> givenUp.remove(absence.node()));
        Set<Integer> idle = emptiness.overdue(
                groups.stream().filter(findings::isEmpty).map(CopyGroup::id).toList());
        Set<String> standingIn =
                standIns.among(members.stream().filter(Member::takesWork).toList(), snapshot);
        var regrouping = new Regrouping(members, answered, givenUp, disks(groups, findings, standingIn), groups);
        List<CopyGroup> settling = new ArrayList<>();
        List<CopyGroup> changed = new ArrayList<>();
        List<CopyGroup> afterwards = new ArrayList<>();
        for (CopyGroup group : groups) {
            CopyGroup next = idle.contains(group.id()) || findings.onlyHoldsUpADrain(group)
                    ? retiring(group)
                    : regrouping.plan(withFinders(group, findings));
            // A moving group has taken no file since its entry was written.
            long changedAt = group.revisionIn(snapshot);
            if (next.equals(group) && group.moving()) {
                if (findings.canSettle(group, horizon, changedAt)) {
                    settling.add(group.settled());
                }
            } else if (next.equals(group) && group.sealed() && findings.hasRoomAgain(group, size)) {
                next = group.reopened();
            }
            afterwards.add(next);
            if (!next.equals(group)) {
                changed.add(next);
            }
        }
        findings.forgottenGroups(snapshot).stream()
                .map(group -> withFinders(group, findings))
                .filter(group -> !group.holders().isEmpty())
                .forEach(group -> changed.add(regrouping.plan(group)));
        change(snapshot, changed);
        change(snapshot, confirmed(settling, findings));
        change(snapshot, balancing.moves(snapshot, afterwards, findings));
        members.stream()
                .filter(member -> CopyGroup.hasDrained(snapshot, member.id()))
                // A gateway that runs stays a member, since it has a vote.
                .filter(member -> !(member.gateway() && cluster.membership().isAlive(member.id())))
                .forEach(this::remove);
    }

    /**
     * The groups whose holders all stand by their reports. Those may be ten seconds old by now, since a round waits for its
     * slowest node.
     */
    private List<CopyGroup> confirmed(List<CopyGroup> groups, MaintenanceFindings findings) {
        List<Member> holders = groups.stream()
                .flatMap(group -> group.nodes().stream())
                .distinct()
                .map(findings.members()::get)
                .toList();
        Map<String, Boolean> answers = FanOut.ask(
                holders,
                Member::id,
                holder -> cluster.rpc().call(holder, SweepOrder.CONFIRM, null, CONFIRM_TIMEOUT),
                executor);
        return groups.stream()
                .filter(group -> group.nodes().stream().allMatch(node -> answers.getOrDefault(node, false)))
                .toList();
    }

    private Regrouping.Disks disks(List<CopyGroup> groups, MaintenanceFindings findings, Set<String> standingIn) {
        Set<Place> failed = refusal.overdue(groups.stream()
                .flatMap(group -> Stream.concat(
                                group.nodes().stream().filter(node -> findings.hasUnfitDisk(node, group)),
                                findings.heldUp(group).stream())
                        .map(node -> new Place(node, group.id())))
                .toList());
        sparedUntil.values().removeIf(Deadline::passed);
        groups.forEach(group -> findings.heldUp(group).stream()
                .filter(node -> failed.contains(new Place(node, group.id())))
                .forEach(node -> sparedUntil.put(node, Deadline.after(SPARED_FOR, cluster.clock()))));
        return new Regrouping.Disks() {
            @Override
            public boolean hasRoom(String node, CopyGroup group) {
                return findings.reliable(node)
                        .filter(report -> report.roomBytes() > findings.live().bytes(group.id()))
                        .isPresent();
            }

            @Override
            public boolean hasFailed(String node, CopyGroup group) {
                return failed.contains(new Place(node, group.id()));
            }

            @Override
            public boolean standsIn(String node) {
                return standingIn.contains(node);
            }

            @Override
            public boolean isSick(String node) {
                return !cluster.membership().isFitFor(Duty.NEW_FILES, node) || couldNotFetch(node);
            }

            @Override
            public boolean isSpared(String node) {
                return couldNotFetch(node);
            }
        };
    }

    private boolean couldNotFetch(String node) {
        return sparedUntil.containsKey(node);
    }

    /**
     * Adds to a group the outside nodes that turned out to have some of its files. They come in as holders who are
     * leaving, so they are read from until those who stay have every file.
     */
    private static CopyGroup withFinders(CopyGroup group, MaintenanceFindings findings) {
        if (findings.isWhole(group)) {
            return group;
        }
        List<Holder> holders = new ArrayList<>(group.holders());
        findings.finders(group)
                .forEach(finder -> holders.add(Holder.newcomer(finder).leaving(true)));
        return group.with(holders);
    }

    private static CopyGroup retiring(CopyGroup group) {
        return group.with(
                group.holders().stream().map(holder -> holder.leaving(true)).toList());
    }

    /** Records the groups, many at a time, since a lost rack changes thousands. One that conflicts holds up no other. */
    private void change(Snapshot snapshot, List<CopyGroup> groups) {
        for (List<CopyGroup> some : Lists.partition(groups, CHANGES_PER_TRANSACTION)) {
            if (!commit(snapshot, some) && some.size() > 1) {
                some.forEach(group -> commit(snapshot, List.of(group)));
            }
        }
    }

    private boolean commit(Snapshot snapshot, List<CopyGroup> groups) {
        Transaction.Builder transaction = Transaction.on(snapshot);
        for (CopyGroup next : groups) {
            String key = CopyGroup.key(next.id());
            transaction.requireUnchanged(key);
            // Do not count on a node that has since been removed or has begun to drain.
            next.staying().forEach(holder -> transaction.requireUnchanged(Member.key(holder.node())));
            if (next.holders().isEmpty()) {
                transaction.delete(key);
            } else {
                transaction.put(key, next);
            }
        }
        if (!cluster.catalog().commit(transaction.build()).committed()) {
            return false;
        }
        groups.stream()
                .filter(next -> !CopyGroup.in(snapshot, next.id())
                        .map(CopyGroup::holders)
                        .equals(Optional.of(next.holders())))
                .forEach(next -> log.info(
                        "Copy group %d %s %s",
                        next.id(),
                        next.moving() ? "is moving to" : "is now on",
                        next.staying().map(Holder::machine).toList()));
        return true;
    }

    /** Removes a drained member, after checking again: the drain may have been cancelled since the round began. */
    private void remove(Member member) {
        try {
            cluster.membership().removeIf(member.id(), fresh -> CopyGroup.hasDrained(fresh, member.id()));
            if (cluster.membership().member(member.id()).isEmpty()) {
                log.info("Node %s on machine %s has drained and left", member.id(), member.machine());
            }
        } catch (NoMajority e) {
            log.warn("Node %s has drained but cannot leave yet: %s", member.id(), e.getMessage());
        }
    }
}
