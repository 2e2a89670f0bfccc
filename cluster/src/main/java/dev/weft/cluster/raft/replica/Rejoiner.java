package dev.weft.cluster.raft.replica;

import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.WaitLogger;
import dev.weft.cluster.raft.call.RollCall;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.raft.rejoin.RecoveryAnswer;
import dev.weft.cluster.raft.rejoin.RejoinRule;
import dev.weft.cluster.raft.rejoin.RejoinRule.Bound;
import dev.weft.cluster.raft.rejoin.RejoinRule.Verdict;
import dev.weft.cluster.raft.rejoin.RejoinRule.Wait;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.rejoin.Survivors;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Questions the other gateways on behalf of a replica that has just started, until {@link RejoinRule} is satisfied. */
final class Rejoiner {
    /** The gateway with the longest log has had some elections' time by then. */
    static final Duration LEADER_PATIENCE = Duration.ofSeconds(8);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** The operator's leave to go on without proof. It holds only in a step that hears every survivor. */
    private record Permission(Survivors survivors, Deadline lapses) {}

    private final Replica replica;
    private final Supplier<Optional<String>> foundingObstacle;
    private final Executor threads;
    private final Set<Address> known;
    private final WaitLogger waitLogger = new WaitLogger();

    /**
     * A candidate may still be collecting votes to add to one that we gave before our restart. Among three gateways we
     * hear from it in any case. Among five we may not, so we let its window close first: then those who elected it can
     * tell us.
     */
    private final Deadline earlierElectionsOver = Deadline.after(Ballot.WINDOW.plusMillis(500));

    private final Deadline leaderDue = Deadline.after(LEADER_PATIENCE);

    /** The lock is fair, so that the operator's step gets its turn among the supervisor's. */
    private final Lock stepping = new ReentrantLock(true);

    private final Map<Panel.Seat, WitnessSeat.Answer> witnesses = new HashMap<>();

    /** The term that the others are asked to promise, or 0. It stays the same, so that they depose at most one leader. */
    private long termToPromise;

    private boolean othersHavePromised;
    private volatile Optional<Permission> permission = Optional.empty();
    private volatile String reason = "it has only just started";

    Rejoiner(Replica replica, List<Address> gateways, Supplier<Optional<String>> foundingObstacle, Executor threads) {
        this.foundingObstacle = foundingObstacle;
        this.replica = replica;
        this.known = new HashSet<>(gateways);
        this.threads = threads;
    }

    /**
     * Lets the replica go on without proof, as {@code weft recover} asks, if that is possible now. The permission is for
     * the situation that the operator saw, so it soon lapses, and one that could not be used is not kept at all.
     */
    RecoveryAnswer force(String clusterId, Survivors survivors) {
        Deadline deadline = Deadline.after(TIMEOUT.multipliedBy(3));
        while (!replica.isCaughtUp()) {
            Optional<RecoveryAnswer> answer = step(clusterId, Optional.of(survivors));
            if (answer.isPresent()) {
                if (answer.get().changed()) {
                    permission = Optional.of(new Permission(survivors, Deadline.after(Duration.ofSeconds(15))));
                }
                return answer.get();
            }
            if (deadline.passed()) {
                return RecoveryAnswer.refused(reason);
            }
            LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
        return RecoveryAnswer.NOT_WAITING;
    }

    /** What this gateway says of itself, and then what all those say that answer, voters or not. */
    RollCall<ReplicaStatus> askEveryone(String clusterId, Set<Address> gateways) {
        ReplicaStatus self = replica.status(clusterId);
        Set<Address> everyone = new LinkedHashSet<>(List.of(self.address()));
        everyone.addAll(gateways);
        everyone.addAll(self.voters());
        return RollCall.take(
                everyone,
                one -> one.equals(self.address()) ? self : ReplicaStatus.ask(one, replica.quorumCaller(), TIMEOUT),
                threads);
    }

    String reason() {
        return reason;
    }

    void step(String clusterId) {
        step(clusterId, permission.filter(given -> !given.lapses.passed()).map(Permission::survivors));
    }

    /** Returns what came of the step. The result is empty if the answers allowed no decision. */
    private Optional<RecoveryAnswer> step(String clusterId, Optional<Survivors> forced) {
        stepping.lock();
        try {
            return askAndDecide(clusterId, forced);
        } finally {
            stepping.unlock();
        }
    }

    private Optional<RecoveryAnswer> askAndDecide(String clusterId, Optional<Survivors> forced) {
        ReplicaStatus self = replica.status(clusterId);
        known.addAll(self.voters());
        known.remove(self.address());
        boolean patient = !earlierElectionsOver.passed();
        boolean hadPromised = othersHavePromised;
        BooleanSupplier answersCount = replica.quorumCaller().watchAnswers();
        List<ReplicaStatus> answers = FanOut.gather(
                List.copyOf(known),
                other -> ReplicaStatus.ask(other, replica.quorumCaller(), TIMEOUT),
                sofar -> !patient && RejoinRule.decide(self, sofar, false) instanceof Bound,
                TIMEOUT,
                threads);
        if (!answersCount.getAsBoolean()) {
            reason = "other gateways have just restarted";
            return Optional.empty();
        }
        boolean everyoneAnswered = answers.size() == known.size();
        answers.forEach(answer -> known.addAll(answer.voters()));
        Verdict unforced = RejoinRule.decide(self, answers, false);
        if (unforced instanceof RejoinRule.Provisional provisional) {
            unforced = provisional.after(replica.witnesses().promises(provisional.seats(), 0));
        } else if (unforced instanceof Wait(String absence)
                && !patient
                && !everyoneAnswered
                && !replica.gate().isForced()) {
            Verdict byWitnesses = hearWitnesses(self, answers)
                    .or(() -> recallFarewell(self, answers))
                    .orElse(unforced);
            unforced = byWitnesses instanceof Wait(String more) && !more.equals(absence)
                    ? new Wait(absence + "; " + more)
                    : byWitnesses;
        }
        // Answers from before a promise may lack what a leader has confirmed since.
        if (unforced instanceof Bound bound
                && bound.leaderless()
                && othersHavePromised == hadPromised
                && leaderDue.passed()
                && !replica.gate().isForced()) {
            unforced = RejoinRule.withoutTheLongest(self, answers).stream()
                    .flatMap(part -> hearWitnesses(self, part).stream())
                    .filter(Bound.class::isInstance)
                    .findFirst()
                    .orElse(bound);
        }
        Optional<String> unheard = forced.flatMap(survivors -> survivors.unheardBy(
                self.address(), answers.stream().map(ReplicaStatus::address).toList()));
        if (unforced instanceof Wait && unheard.isPresent()) {
            reason = unheard.get();
            return Optional.empty();
        }
        Verdict verdict =
                unforced instanceof Bound || forced.isEmpty() ? unforced : RejoinRule.decide(self, answers, true);
        if (verdict instanceof Wait(String why)) {
            reason = why;
            waitLogger.waiting(
                    "This gateway neither votes nor answers, because %s. If that cannot be mended, see 'weft recover'"
                            .formatted(why));
            return Optional.of(RecoveryAnswer.refused(why));
        }
        // The only voter elects itself whatever its gate says, so its log is never empty for long.
        boolean mayFound = ((Bound) verdict).last().equals(LogPosition.NONE) || replica.isOnlyVoter();
        Optional<String> objection = mayFound ? foundingObstacle.get() : Optional.empty();
        if (objection.isPresent()) {
            reason = objection.get();
            waitLogger.waiting("This gateway does not answer, because " + reason);
            return objection.map(RecoveryAnswer::refused);
        }
        if (patient && !everyoneAnswered) {
            return Optional.empty();
        }
        reason = "it is catching up";
        if (unforced instanceof Wait(String obstacle)) {
            replica.gate().learnByForce((Bound) verdict, Instant.now());
            return Optional.of(RecoveryAnswer.goesOn(obstacle));
        }
        replica.coldStart()
                .rejoinedAmong(Stream.concat(Stream.of(self), answers.stream()).toList());
        replica.gate().learn((Bound) verdict);
        return Optional.of(RecoveryAnswer.NOT_WAITING);
    }

    private Optional<Verdict> recallFarewell(ReplicaStatus self, List<ReplicaStatus> answers) {
        return answers.stream()
                .<Verdict>flatMap(
                        keeper -> Farewells.recall(keeper.address(), replica)
                                .flatMap(farewell -> farewell.boundFor(self, keeper))
                                .stream())
                .findFirst();
    }

    /** The others are asked for their promise only once it will help, since it deposes any leader. */
    private Optional<Verdict> hearWitnesses(ReplicaStatus self, List<ReplicaStatus> answers) {
        Set<Panel.Seat> seats = RejoinRule.panelsToHear(self, answers).stream()
                .flatMap(panel -> panel.seats().stream())
                .collect(toSet());
        if (seats.isEmpty()) {
            return Optional.empty();
        }
        Verdict verdict = RejoinRule.decideByWitnesses(self, answers, askWitnesses(seats, 0), 0);
        if (verdict instanceof Bound bound && !othersHavePromised) {
            termToPromise = termToPromise == 0 ? bound.term() : termToPromise;
            List<ReplicaStatus> gateways =
                    RejoinRule.gatewaysMustPromise(self, answers) ? promisesOf(answers) : answers;
            verdict = RejoinRule.decideByWitnesses(self, gateways, askWitnesses(seats, termToPromise), termToPromise);
            othersHavePromised = verdict instanceof Bound;
        }
        return Optional.of(verdict);
    }

    private List<ReplicaStatus> promisesOf(List<ReplicaStatus> gateways) {
        BooleanSupplier answersCount = replica.quorumCaller().watchAnswers();
        Map<Address, ReplicaStatus> answers = FanOut.ask(
                gateways,
                ReplicaStatus::address,
                other -> replica.voter().askToPromise(other.address(), termToPromise, TIMEOUT),
                threads);
        return answersCount.getAsBoolean() ? List.copyOf(answers.values()) : List.of();
    }

    /** What a witness has said still stands against us once it is silent, but no longer counts for us. */
    private Map<Panel.Seat, WitnessSeat.Answer> askWitnesses(Set<Panel.Seat> seats, long term) {
        witnesses.replaceAll((_, earlier) -> WitnessSeat.Answer.ofSeat(earlier.witnessed(), false));
        witnesses.putAll(replica.witnesses().promises(seats, term));
        return witnesses;
    }
}
