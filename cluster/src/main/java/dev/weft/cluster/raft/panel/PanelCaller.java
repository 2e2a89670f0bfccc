package dev.weft.cluster.raft.panel;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.call.CallLimit;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.Incarnations.Incarnation;
import dev.weft.cluster.raft.call.Whereabouts;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.WitnessSeat.CatchingUp;
import dev.weft.cluster.raft.panel.WitnessSeat.Enrolment;
import dev.weft.cluster.raft.panel.WitnessSeat.Promise;
import dev.weft.cluster.raft.panel.WitnessSeat.Showing;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** A gateway's calls to the {@link WitnessSeat} of workers. Each throws a {@link ClusterException} if it gets no answer. */
public final class PanelCaller {
    /** After so long a witness counts as silent. A later answer still counts. */
    public static final Duration PATIENCE = Duration.ofMillis(500);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);
    private static final Duration GLANCE = Duration.ofMillis(150);

    /** A witness's disk may be as slow as a gateway's. */
    private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(30);

    private final Rpc rpc;
    private final Supplier<String> clusterId;
    private final Whereabouts whereabouts;
    private final Incarnations incarnations;
    private final Executor threads;
    private final CallLimit limit = new CallLimit();

    public PanelCaller(
            Rpc rpc, Supplier<String> clusterId, Whereabouts whereabouts, Incarnations incarnations, Executor threads) {
        this.clusterId = clusterId;
        this.incarnations = incarnations;
        this.whereabouts = whereabouts;
        this.rpc = rpc;
        this.threads = threads;
    }

    public Executor threads() {
        return threads;
    }

    /** Those that do not answer are left out. */
    public Map<Member, Enrolment> enrol(Collection<Member> workers) {
        return FanOut.ask(
                workers, Function.identity(), worker -> rpc.call(worker, WitnessSeat.ENROL, null, TIMEOUT), threads);
    }

    /** Tells whether all of them are current afterwards. */
    public boolean catchUp(Map<Member, Enrolment> workers, EntryId confirmed) {
        Map<Member, Boolean> current = FanOut.ask(
                workers.entrySet(),
                Map.Entry::getKey,
                worker -> {
                    Enrolment enrolment = worker.getValue();
                    Showing showing = new Showing(
                            clusterId.get(),
                            enrolment.token(),
                            enrolment.state().witnessed().last(),
                            confirmed);
                    return rpc.call(
                            worker.getKey(), WitnessSeat.CATCH_UP, new CatchingUp(enrolment.start(), showing), TIMEOUT);
                },
                threads);
        return current.size() == workers.size() && !current.containsValue(false);
    }

    /** What the seat would say to a leader to whom it has no objection, if its disk takes writes. */
    public Quorum.Word probe(Seat seat) {
        Peer witness = placeOf(seat);
        Promise look = new Promise(clusterId.get(), seat.token(), 0, Promise.NO_BALLOT, List.of());
        return answerIn(limit.call(witness.address(), () -> rpc.call(witness, WitnessSeat.PROBE, look, TIMEOUT)))
                .assent();
    }

    /** Those of the seats that say at once that their disks are slow. */
    public List<Seat> slowAmong(Collection<Seat> seats) {
        return FanOut.gather(
                seats,
                seat -> rpc.call(placeOf(seat), WitnessSeat.IS_SLOW, null, GLANCE) ? seat : null,
                _ -> false,
                GLANCE,
                threads);
    }

    /** A promise of term 0 only looks. */
    public Answer promise(Seat seat, long term) {
        return promise(seat, term, Promise.NO_BALLOT);
    }

    /** @param ballot a random number that names the election */
    public Answer promise(Seat seat, long term, long ballot) {
        return promise(seat, new Promise(clusterId.get(), seat.token(), term, ballot, List.of()));
    }

    /** Asks each for a promise to a gateway that rejoins, and returns the answers that came. */
    public Map<Seat, Answer> promises(Collection<Seat> seats, long term) {
        List<Incarnation> known = term == 0 ? List.of() : incarnations.all();
        return FanOut.ask(
                seats,
                Function.identity(),
                seat -> promise(seat, new Promise(clusterId.get(), seat.token(), term, Promise.NO_BALLOT, known)),
                threads);
    }

    private Answer promise(Seat seat, Promise promise) {
        Peer witness = placeOf(seat);
        return answerIn(limit.call(witness.address(), () -> rpc.call(witness, WitnessSeat.PROMISE, promise, TIMEOUT)));
    }

    /** What a node has seen in another cluster says nothing of this one. A gateway on an empty disk cannot tell, and listens. */
    private Answer answerIn(WitnessSeat.Reply reply) {
        if (!reply.known().isEmpty()) {
            incarnations.hear(reply.known());
        }
        String ours = clusterId.get();
        return reply.answer().vacant() && !ours.isEmpty() && !ours.equals(reply.clusterId())
                ? Answer.ofVacancy(Witnessed.NOTHING, EntryId.NONE)
                : reply.answer();
    }

    /** The token tells the witness from a node that has taken its place, whose answer is needed too. */
    private Peer placeOf(Seat seat) {
        return Peer.at(whereabouts.locate(seat).address());
    }

    public Answer record(Seat seat, EntryId replaced, EntryId entry) {
        return answerIn(rpc.call(
                placeOf(seat),
                WitnessSeat.RECORD,
                new Showing(clusterId.get(), seat.token(), replaced, entry),
                RECORD_TIMEOUT));
    }
}
