package dev.weft.cluster.raft.panel;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.rpc.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gathers a {@link Quorum} for one election or read. The witnesses are asked at the latest once a majority of the gateways agrees. */
public final class Poll {
    private final Quorum quorum;
    private final Function<Seat, Word> witness;
    private final Executor threads;
    private final Set<Address> answered = new HashSet<>();
    private final Set<Address> supporting = new HashSet<>();
    private final Set<Address> counted = new HashSet<>();
    private final Map<Seat, Word> words = new HashMap<>();
    private int awaitedWitnesses;

    private @Nullable Deadline patienceEnds;

    /** @param witness calls one */
    public Poll(Quorum quorum, Address self, Function<Seat, Word> witness, Executor threads) {
        this.quorum = quorum;
        this.witness = witness;
        this.threads = threads;
        answered.add(self);
        supporting.add(self);
        counted.add(self);
    }

    /** @param counts false if Raft would count this gateway's support, but its log has parted from ours */
    public synchronized void supportedBy(Address gateway, boolean counts) {
        supporting.add(gateway);
        if (counts) {
            counted.add(gateway);
        }
        endedWith(gateway);
    }

    /** The gateway has answered, or never will. */
    public synchronized void endedWith(Address gateway) {
        answered.add(gateway);
        notifyAll();
    }

    /** Tells whether the quorum was met in time. */
    public synchronized boolean await(Deadline deadline) throws InterruptedException {
        while (!quorum.isMet(counted, words)) {
            boolean allAnswered = answered.containsAll(quorum.voters().all());
            if (patienceEnds == null && quorum.voters().isMajority(supporting)) {
                askWitnesses(Set.of());
            }
            boolean wordsAreDue = words.size() < quorum.seats().size();
            Deadline nextStep = wordsAreDue ? patienceEnds : null;
            if (wordsAreDue && patienceEnds != null && patienceEnds.passed()) {
                quorum.seats().forEach(seat -> words.putIfAbsent(seat, Word.SILENT));
            } else if (deadline.passed() || (allAnswered && awaitedWitnesses == 0)) {
                return false;
            } else {
                Duration wait = nextStep == null ? deadline.remaining() : deadline.remainingUpTo(nextStep.remaining());
                NANOSECONDS.timedWait(this, wait.toNanos());
            }
        }
        return true;
    }

    /** @param silent count as that until they answer */
    public synchronized void askWitnesses(Set<Seat> silent) {
        patienceEnds = Deadline.after(PanelCaller.PATIENCE);
        for (Seat seat : quorum.seats()) {
            if (silent.contains(seat)) {
                words.put(seat, Word.SILENT);
            }
            awaitedWitnesses++;
            threads.execute(() -> heard(seat, ask(seat)));
        }
    }

    private Word ask(Seat seat) {
        try {
            return witness.apply(seat);
        } catch (ClusterException _) {
            return Word.SILENT;
        }
    }

    private synchronized void heard(Seat seat, Word word) {
        awaitedWitnesses--;
        words.put(seat, word);
        notifyAll();
    }

    public synchronized Set<Seat> saying(Word word) {
        return Set.copyOf(Maps.filterValues(words, word::equals).keySet());
    }

    public synchronized boolean isWitnessed() {
        return quorum.isWitnessed(words);
    }

    /** After a poll that failed: the witnesses that were asked in vain and are needed, if there are any. */
    public synchronized Optional<Set<Seat>> silentWitnesses() {
        Set<Seat> silent =
                quorum.awaited(Sets.union(saying(Word.SILENT), saying(Word.VACANT)), saying(Word.AGREES)::contains);
        return silent.isEmpty() ? Optional.empty() : Optional.of(silent);
    }

    /** The gateways that have not given their support, and all witnesses that were asked in vain. */
    public synchronized Set<Address> absentNodes() {
        Set<Address> absent = new HashSet<>(absentGateways());
        saying(Word.SILENT).forEach(seat -> absent.add(seat.address()));
        return absent;
    }

    /** The gateways that have not given their support. */
    public synchronized Set<Address> absentGateways() {
        return Set.copyOf(Sets.difference(quorum.voters().all(), supporting));
    }
}
