package dev.weft.cluster.raft;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.base.WaitLogger;
import dev.weft.cluster.raft.RejoinRule.Bound;
import dev.weft.cluster.raft.RejoinRule.Verdict;
import dev.weft.cluster.raft.RejoinRule.Wait;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Questions the other gateways on behalf of a replica that has just started, until {@link RejoinRule} is satisfied. */
final class Rejoiner {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Replica replica;
    private final Executor threads;
    private final Set<Address> known;
    private final WaitLogger waitLogger = new WaitLogger();

    /**
     * A candidate may still be collecting votes to add to one that we gave before our restart. Among three gateways we
     * hear from it in any case. Among five we may not, so we let its window close first: then those who elected it can
     * tell us.
     */
    private final Deadline earlierElectionsOver = Deadline.after(RatisTransport.ELECTION_WINDOW.plusMillis(500));

    private volatile Deadline forcedUntil = Deadline.after(Duration.ZERO);
    private volatile String reason = "it has only just started";

    Rejoiner(Replica replica, List<Address> gateways, Executor threads) {
        this.replica = replica;
        this.known = new HashSet<>(gateways);
        this.threads = threads;
    }

    /**
     * Lets the replica go on without proof, as {@code weft recover} asks. The permission is for the situation that the
     * operator saw, so it soon lapses.
     */
    void force() {
        forcedUntil = Deadline.after(Duration.ofSeconds(15));
    }

    String reason() {
        return reason;
    }

    void step(String clusterId) {
        ReplicaStatus self = replica.status(clusterId);
        known.addAll(self.voters());
        known.remove(self.address());
        boolean patient = !earlierElectionsOver.passed();
        BooleanSupplier answersCount = replica.quorumCaller().watchAnswers();
        List<ReplicaStatus> answers = FanOut.gather(
                List.copyOf(known),
                other -> ReplicaStatus.ask(other, replica.quorumCaller(), TIMEOUT),
                sofar -> !patient && RejoinRule.decide(self, sofar, false) instanceof Bound,
                TIMEOUT,
                threads);
        if (!answersCount.getAsBoolean()) {
            return;
        }
        boolean everyoneAnswered = answers.size() == known.size();
        answers.forEach(answer -> known.addAll(answer.voters()));
        Verdict unforced = RejoinRule.decide(self, answers, false);
        switch (unforced instanceof Bound ? unforced : RejoinRule.decide(self, answers, !forcedUntil.passed())) {
            case Bound bound
            when everyoneAnswered || !patient -> {
                if (unforced instanceof Wait) {
                    replica.gate().learnByForce(bound, Instant.now());
                } else {
                    replica.gate().learn(bound);
                }
                reason = "it is catching up";
            }
            case Bound _ -> {}
            case Wait(String why) -> {
                reason = why;
                waitLogger.waiting(
                        "This gateway neither votes nor answers, because %s. If that cannot be mended, see 'weft recover'"
                                .formatted(why));
            }
        }
    }
}
