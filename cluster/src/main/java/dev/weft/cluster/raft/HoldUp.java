package dev.weft.cluster.raft;

import static java.util.stream.Collectors.joining;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.WaitLogger;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.Panel.Seat;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.stream.Stream;

/** Why a majority of the gateways, with which Raft alone would go on, has just failed to make a {@link Quorum}. */
final class HoldUp {
    /** Longer than the time between two elections in which the same gateway stands. */
    private static final Duration LASTS = Duration.ofSeconds(15);

    private static final String ADVICE =
            ". Bring back what is absent, or give up what only that has with 'weft recover'";

    private WaitLogger waitLogger = new WaitLogger();
    private Optional<String> reason = Optional.empty();
    private Deadline lapses = Deadline.after(Duration.ZERO);
    private boolean awaitsTestimony;
    private long beganNanos;

    void bySilenceOf(Collection<Seat> witnesses, Collection<Address> absent) {
        note("the gateway at %s is absent, and so are the workers at %s, which witness the commits meanwhile"
                .formatted(names(absent.stream()), names(witnesses.stream().map(Seat::address))));
    }

    synchronized void bySilenceOfJurors(Collection<Jury.Juror> jurors, Collection<Jury.Juror> unable) {
        String others = unable.isEmpty()
                ? ""
                : ", and those at %s have empty or failing disks"
                        .formatted(names(unable.stream().map(Jury.Juror::address)));
        note("the workers at %s are absent, which witness for the only gateway%s"
                .formatted(names(jurors.stream().map(Jury.Juror::address)), others));
        awaitsTestimony = true;
    }

    synchronized void bySilenceAtStartOf(Collection<Member> workers) {
        note("the workers at %s are absent, which alone can tell whether the gateways have started on old disks"
                .formatted(names(workers.stream().map(Member::address))));
        awaitsTestimony = true;
    }

    void byKnowledgeOf(Collection<Seat> witnesses, Collection<Address> absent) {
        note(
                "the gateway at %s is absent, and the workers at %s have witnessed a change that these gateways lack, so one was resumed from a snapshot or put back"
                        .formatted(
                                names(absent.stream()), names(witnesses.stream().map(Seat::address))));
    }

    void byForkWith(Collection<Address> gateways) {
        note("the log at %s has parted from this gateway's, so a leader was resumed from a snapshot"
                .formatted(names(gateways.stream())));
    }

    static String names(Stream<Address> addresses) {
        return addresses.map(Address::toString).distinct().sorted().collect(joining(", "));
    }

    private synchronized void note(String why) {
        if (reason().isEmpty()) {
            waitLogger = new WaitLogger();
            beganNanos = System.nanoTime();
        }
        reason = Optional.of(why);
        awaitsTestimony = false;
        lapses = Deadline.after(LASTS);
        waitLogger.waiting("The catalog waits, because " + why + ADVICE);
    }

    synchronized void end() {
        reason = Optional.empty();
    }

    /** A quorum says nothing of the {@link Jury} or of a {@link Hearing}. */
    synchronized void quorumWasMet() {
        if (!awaitsTestimony) {
            end();
        }
    }

    /** Continues a sentence after "because". */
    synchronized Optional<String> reason() {
        return reason.filter(_ -> !lapses.passed());
    }

    /** For how long there has been a reason without a break. */
    synchronized Duration length() {
        return reason().isPresent() ? Duration.ofNanos(System.nanoTime() - beganNanos) : Duration.ZERO;
    }

    /** The error for a client, if there is a reason. */
    Optional<ClusterException> failure() {
        return reason().map(why -> new GatewayNotAnswering(why + ADVICE));
    }
}
