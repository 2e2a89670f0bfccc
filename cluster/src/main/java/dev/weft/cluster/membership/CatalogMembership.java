package dev.weft.cluster.membership;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Observations;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Members from the catalog, and their health from a {@link Liveness}. */
public final class CatalogMembership implements Membership {
    static final Endpoint<Void, Void> PROBE = new Endpoint<>("member.probe", Void.class, Void.class);

    /** Answers with the revision of a catalog in which the asking gateway is removed, or with 0. */
    private static final Endpoint<Member, Long> REMOVED_AS_OF =
            new Endpoint<>("member.removed", Member.class, Long.class);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(5);

    private final Member asStarted;
    private final Catalog catalog;
    private final Rpc rpc;
    private final Liveness liveness;
    private final LocalReports reports;
    private final Executor probeThreads;
    private final AtomicLong removedAsOf = new AtomicLong();
    private final long joinedBy;

    public CatalogMembership(
            Member self, Catalog catalog, Rpc rpc, Liveness liveness, LocalReports reports, Executor probeThreads) {
        this.asStarted = self;
        this.catalog = catalog;
        this.joinedBy = catalog.latest().revision();
        this.rpc = rpc;
        this.liveness = liveness;
        this.reports = reports;
        this.probeThreads = probeThreads;
        rpc.handle(PROBE, _ -> null);
        if (self.gateway()) {
            rpc.handle(REMOVED_AS_OF, gateway -> {
                Snapshot latest = catalog.latest();
                return isRemovedIn(latest, gateway) ? latest.revision() : 0L;
            });
        }
    }

    @Override
    public Member self() {
        return member(asStarted.id()).orElse(asStarted);
    }

    @Override
    public List<Member> members() {
        return Member.allIn(catalog.latest());
    }

    @Override
    public Optional<Member> member(String id) {
        return Member.in(catalog.latest(), id);
    }

    @Override
    public Optional<String> catalogWaitsFor(Collection<Member> leavers, Predicate<String> isUp) {
        Snapshot latest = catalog.snapshot(Member.PREFIX, Absence.PREFIX);
        Set<Address> staying = Member.allIn(latest).stream()
                .filter(other -> leavers.stream().map(Member::id).noneMatch(other.id()::equals)
                        && other.state() == Member.State.ACTIVE
                        && isUp.test(other.id()))
                .filter(other -> !Absence.isAnnounced(latest, other.id())
                        && !verdict(other.id()).has(Ailment.DISK_FAILING))
                .map(Member::address)
                .collect(toUnmodifiableSet());
        return catalog.leaversWaitFor(leavers.stream().map(Member::address).collect(toUnmodifiableSet()), staying);
    }

    @Override
    public long gatewaySeats() {
        return Math.max(Membership.super.gatewaySeats(), catalog.voterCount());
    }

    @Override
    public boolean isDrainedGateway() {
        Snapshot latest = catalog.latest();
        // What another gateway says counts only if its catalog is newer, since this one may have joined again.
        return asStarted.gateway()
                && (isRemovedIn(latest, asStarted) || removedAsOf.get() > Math.max(latest.revision(), joinedBy));
    }

    /** A gateway that has been replaced is sent no more of the catalog. So one that knows no leader asks whether it was removed. */
    public void askAboutRemoval() {
        if (leader().isPresent()) {
            return;
        }
        for (Member other : members()) {
            if (other.gateway() && !other.id().equals(asStarted.id())) {
                try {
                    removedAsOf.accumulateAndGet(rpc.call(other, REMOVED_AS_OF, asStarted, PROBE_TIMEOUT), Math::max);
                } catch (RpcException _) {
                    // That gateway is down or out of reach, and will be asked again.
                }
            }
        }
    }

    private static boolean isRemovedIn(Snapshot snapshot, Member gateway) {
        return Member.in(snapshot, gateway.id()).isEmpty() && MembershipRules.wasRemoved(snapshot, gateway.address());
    }

    @Override
    public boolean isAlive(String id) {
        return member(id).isPresent() && (id.equals(asStarted.id()) || !liveness.isDown(id));
    }

    @Override
    public Verdict verdict(String id) {
        Verdict verdict = liveness.verdict(id);
        return isAlive(id) ? verdict.without(Ailment.DOWN) : verdict.with(Ailment.DOWN);
    }

    @Override
    public Observations observations() {
        return reports.observations();
    }

    @Override
    public void doubt(String id) {
        liveness.doubt(id);
    }

    @Override
    public Optional<NodeReport> lastReport(String id) {
        return liveness.lastReport(id);
    }

    @Override
    public void publish(String name, Supplier<?> report) {
        reports.publish(name, report);
    }

    @Override
    public Optional<Member> leader() {
        return liveness.leader()
                .flatMap(address -> members().stream()
                        .filter(member -> member.address().equals(address))
                        .findAny());
    }

    @Override
    public void probeMajority(Snapshot snapshot) {
        List<Member> members = Member.allIn(snapshot);
        int majority = members.size() / 2 + 1;
        List<Member> answered =
                FanOut.gather(members, this::probe, sofar -> sofar.size() >= majority, PROBE_TIMEOUT, probeThreads);
        if (answered.size() < majority) {
            throw new NoMajority(answered.size(), members.size());
        }
    }

    private Member probe(Member member) {
        rpc.call(member, PROBE, null, PROBE_TIMEOUT);
        return member;
    }

    @Override
    public void setState(String id, Member.State state, Consumer<Snapshot> check) {
        catalog.update(snapshot -> {
            Transaction change = MembershipRules.setState(snapshot, id, state);
            check.accept(snapshot);
            return change;
        });
    }

    @Override
    public void removeIf(String id, Predicate<Snapshot> condition) {
        catalog.update(snapshot -> {
            if (!condition.test(snapshot)) {
                return Transaction.on(snapshot).build();
            }
            if (Member.in(snapshot, id).filter(Member::gateway).isPresent() && isAlive(id)) {
                throw new ClusterException("Node " + id + " is a running gateway; stop it before removing it");
            }
            probeMajority(snapshot);
            // Its machine may be switched off as soon as it has left.
            Member.in(snapshot, id)
                    .filter(_ -> isAlive(id))
                    .flatMap(leaver -> catalogWaitsFor(List.of(leaver), this::isAlive))
                    .ifPresent(awaited -> {
                        throw new NoMajority("The catalog needs node %s, and waits for %s".formatted(id, awaited));
                    });
            return MembershipRules.remove(snapshot, id);
        });
    }
}
