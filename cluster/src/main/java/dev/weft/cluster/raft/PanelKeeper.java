package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Maps;
import dev.weft.cluster.base.BanList;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.folder.LogEntries;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.WitnessSeat.Enrolment;
import dev.weft.cluster.raft.replica.Reach;
import dev.weft.cluster.raft.replica.Replica;
import dev.weft.cluster.raft.replica.ReplicaSupervisor;
import dev.weft.cluster.rpc.Address;
import io.airlift.log.Logger;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** On the leader, keeps the {@link Panel}, or the only gateway's {@link Jury}, filled with workers that are well. */
public final class PanelKeeper {
    public static final Duration PERIOD = Duration.ofMillis(200);

    private static final Logger log = Logger.get(PanelKeeper.class);
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(5);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final Duration SUBMIT_WAIT = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final ReplicaSupervisor supervisor;
    private final Leadership leadership;
    private final Summons summons;
    private final Supplier<List<Member>> alive;
    private final Predicate<Member> isWell;
    private final BanList<String> unwell = new BanList<>(Duration.ofSeconds(10));
    private Map<Member, Enrolment> enrolled = Map.of();
    private Deadline checkDue = Deadline.after(Duration.ZERO);

    PanelKeeper(
            Catalog catalog,
            ReplicaSupervisor supervisor,
            Leadership leadership,
            Summons summons,
            Supplier<List<Member>> alive,
            Predicate<Member> isWell) {
        this.catalog = catalog;
        this.supervisor = supervisor;
        this.leadership = leadership;
        this.summons = summons;
        this.alive = alive;
        this.isWell = isWell;
    }

    void step() {
        try {
            if (supervisor.leads()) {
                Replica replica = supervisor.replica();
                if (!replica.isOnlyVoter()) {
                    keep(replica);
                }
                keepJury(replica);
            }
        } catch (ClusterException _) {
            // The lead has changed, or the entry is still under way. The next step sees which.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /**
     * An update begins with a read, so each jury is heard before the next is named. The next must have answered too, since a
     * gateway that has just started takes dead workers for alive, and a silent jury could never be replaced.
     */
    private void keepJury(Replica replica) {
        Snapshot latest = catalog.latest();
        Jury next = nextJury(replica, latest);
        if (!findsFailedDisksIn(next) && !next.equals(Jury.in(latest)) && summons.isAnsweredBy(next)) {
            catalog.update(snapshot -> {
                Transaction.Builder change = Transaction.on(snapshot);
                if (nextJury(replica, snapshot).equals(next)) {
                    change.put(Jury.KEY, next);
                }
                return change.build();
            });
        }
    }

    /** A verdict does not tell whether a sick worker can still save, as one on a full disk often can. So it is asked. */
    private boolean findsFailedDisksIn(Jury jury) {
        List<Jury.Juror> sick = alive.get().stream()
                .filter(one -> jury.seats().contains(Jury.Juror.of(one)) && !isWell.test(one) && canSave(one))
                .map(Jury.Juror::of)
                .toList();
        Set<Jury.Juror> vouching = summons.vouchingAmong(sick);
        sick.stream().filter(one -> !vouching.contains(one)).forEach(one -> unwell.ban(one.id(), now()));
        return vouching.size() < sick.size();
    }

    private boolean canSave(Member worker) {
        return !unwell.isBanned(worker.id(), now());
    }

    private static long now() {
        return System.nanoTime() / 1_000_000;
    }

    private Jury nextJury(Replica replica, Snapshot snapshot) {
        return replica.isOnlyVoter()
                ? Jury.in(snapshot).next(Member.allIn(snapshot), alive.get(), isWell, this::canSave)
                : Jury.NONE;
    }

    private void keep(Replica replica) throws InterruptedException {
        long term = replica.term();
        Quorum quorum = replica.quorum(term);
        if (quorum.panels().size() > 1) {
            return;
        }
        Panel current = quorum.panels().getFirst();
        Set<String> seated = current.seats().stream().map(Seat::id).collect(toUnmodifiableSet());
        List<Member> chosen = choose(member -> seated.contains(member.id()));
        if (checkDue.passed() || !enrolled.keySet().equals(Set.copyOf(chosen))) {
            checkDue = Deadline.after(RETRY_PAUSE);
            enrolled = replica.witnesses().enrol(chosen);
            if (enrolled.size() == chosen.size() && catchUp(replica, term)) {
                checkDue = Deadline.after(CHECK_PERIOD);
            }
        }
        if (enrolled.size() < chosen.size()) {
            chosen.stream().filter(one -> !enrolled.containsKey(one)).forEach(one -> unwell.ban(one.id(), now()));
            return;
        }
        Set<Address> present = new HashSet<>(quorum.voters().current());
        present.removeAll(replica.absentFollowers());
        Set<Seat> seats = enrolled.entrySet().stream()
                .map(one -> new Seat(
                        one.getKey().id(),
                        one.getKey().address(),
                        one.getValue().token()))
                .collect(toUnmodifiableSet());
        Set<Seat> filled = current.fillUp(seats, Member.allIn(catalog.latest()), quorum.voters());
        Panel wanted = Panel.of(term, filled, seats, quorum.voters(), present);
        if (!wanted.isSameAs(current) && quorum.voters().isMajority(present)) {
            leadership.readIndex();
            // A panel counts once it is in the log, and can be replaced only once it is committed. Heartbeats may be
            // stale.
            if (!Reach.isEnough(replica, new Quorum(quorum.voters(), List.of(current, wanted)))) {
                return;
            }
            Transaction naming = LogEntries.naming(wanted);
            leadership.reign().submit(naming.requestId(), naming.encode(), Deadline.after(SUBMIT_WAIT));
            if (!wanted.seats().equals(current.seats())) {
                log.info(
                        "The catalog's witnesses are %s",
                        wanted.seats().stream().map(Seat::address).toList());
            }
        }
    }

    private List<Member> choose(Predicate<Member> isSeated) {
        Snapshot latest = catalog.latest();
        List<Member> answering = alive.get().stream().filter(this::canSave).toList();
        return Seats.choose(answering, one -> isWell.test(one) && !Absence.isAnnounced(latest, one.id()), isSeated);
    }

    /**
     * Shows those that have just started a commit that covers all that they can have witnessed before, and tells whether all
     * are current. A failure must not keep the panel from changing, which may be what cures it.
     */
    private boolean catchUp(Replica replica, long term) throws InterruptedException {
        Map<Member, Enrolment> behind =
                Maps.filterValues(enrolled, one -> !one.state().current());
        if (behind.isEmpty()) {
            return true;
        }
        try {
            LogPosition last = replica.log().last();
            if (leadership.readIndex().term() != term
                    || !replica.machine().awaitApplied(last, Deadline.after(SUBMIT_WAIT))) {
                return false;
            }
            return replica.log()
                    .entryAt(replica.applied().index())
                    .filter(entry -> entry.term() == term && replica.witnesses().catchUp(behind, entry))
                    .isPresent();
        } catch (ClusterException _) {
            return false;
        }
    }
}
