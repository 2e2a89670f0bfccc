package dev.weft.cluster.raft.replica;

import static dev.weft.cluster.rpc.Address.names;

import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.WaitLogger;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;

/** Why a majority of the gateways, with which Raft alone would go on, has just failed to make a {@code Quorum}. */
public final class HoldUp {
    /** Longer than the time between two elections in which the same gateway stands. */
    private static final Duration LASTS = Duration.ofSeconds(15);

    private static final String WAIT =
            ". Wait for them, or start them. Only if they will never return, give up what they alone have with 'weft recover'";
    private static final String CHOOSE = ". Nobody is absent who could settle that, so if it lasts, run 'weft recover'";

    private WaitLogger waitLogger = new WaitLogger();
    private Optional<String> reason = Optional.empty();
    private String advice = WAIT;
    private Deadline lapses = Deadline.after(Duration.ZERO);
    private boolean awaitsTestimony;

    public void bySilenceOf(Collection<Seat> witnesses, Collection<Address> absent) {
        String gateways = absent.isEmpty() ? "" : ", and the gateway at %s is absent".formatted(names(absent.stream()));
        note("the workers at %s, which witness the commits, are absent or have lost their disks%s"
                .formatted(names(witnesses.stream().map(Seat::address)), gateways));
    }

    public synchronized void bySilenceOfJurors(Collection<Jury.Juror> jurors, Collection<Jury.Juror> unable) {
        String others = unable.isEmpty()
                ? ""
                : ", and those at %s have empty or failing disks"
                        .formatted(names(unable.stream().map(Jury.Juror::address)));
        note("the workers at %s are absent, which witness for the only gateway%s"
                .formatted(names(jurors.stream().map(Jury.Juror::address)), others));
        awaitsTestimony = true;
    }

    public synchronized void bySilenceAtStartOf(Collection<Member> workers) {
        note(
                "the workers at %s are absent, which alone can tell whether the gateways have started on old disks. Empty workers at their addresses would do"
                        .formatted(names(workers.stream().map(Member::address))));
        awaitsTestimony = true;
    }

    /** @param absent the gateways and witnesses that have not answered */
    void byKnowledgeOf(Collection<Seat> witnesses, Collection<Address> absent) {
        noteConflict(
                "the workers at %s have witnessed a change that these gateways lack, so one was resumed from a snapshot or put back. If there are newer disks, stop all gateways and put those back"
                        .formatted(names(witnesses.stream().map(Seat::address))),
                absent);
    }

    /** @param absent the gateways and witnesses that have not answered */
    void byForkWith(Collection<Address> gateways, Collection<Address> absent) {
        noteConflict(
                "the log at %s has parted from this gateway's, so a leader was resumed from a snapshot"
                        .formatted(names(gateways.stream())),
                absent);
    }

    private void noteConflict(String what, Collection<Address> absent) {
        if (absent.isEmpty()) {
            note(what, CHOOSE);
        } else {
            note("%s. The nodes at %s are absent, and may settle that".formatted(what, names(absent.stream())));
        }
    }

    private void note(String why) {
        note(why, WAIT);
    }

    private synchronized void note(String why, String whatToDo) {
        if (reason().isEmpty()) {
            waitLogger = new WaitLogger();
        }
        reason = Optional.of(why);
        advice = whatToDo;
        awaitsTestimony = false;
        lapses = Deadline.after(LASTS);
        waitLogger.waiting("The catalog waits, because " + why + advice);
    }

    public synchronized void end() {
        reason = Optional.empty();
    }

    /** A quorum says nothing of the {@link Jury} or of a {@code Hearing}. */
    public synchronized void quorumWasMet() {
        if (!awaitsTestimony) {
            end();
        }
    }

    /** Continues a sentence after "because". */
    synchronized Optional<String> reason() {
        return reason.filter(_ -> !lapses.passed());
    }

    /** The reason, and what to do about it. */
    synchronized Optional<String> explanation() {
        return reason().map(why -> why + advice);
    }

    /** The error for a client, if there is a reason. */
    public Optional<ClusterException> failure() {
        return explanation().map(GatewayNotAnswering::new);
    }
}
