package dev.weft.faults.check;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Effect;
import dev.weft.faults.record.Event;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Fault;
import dev.weft.faults.record.Event.Setup;
import dev.weft.faults.record.Event.Shortcut;
import dev.weft.faults.record.Event.Trouble;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The record of a run, with its events sorted by their start. */
public record History(
        Setup setup, List<Call> calls, List<Fault> faults, List<Trouble> troubles, List<Shortcut> shortcuts) {
    /** What a read of a model without versions sees. */
    static final long NO_VERSION = -1;

    record Commit(String model, long version) {}

    public static History of(List<Event> events) {
        if (events.isEmpty() || !(events.getFirst() instanceof Setup setup) || setup.format() != Setup.FORMAT) {
            throw new IllegalArgumentException("This is not a record of format " + Setup.FORMAT);
        }
        List<Fault> forgotten = all(events, Fault.class)
                .filter(fault -> fault.effect() == Effect.FORGOTTEN)
                .toList();
        return new History(
                setup,
                all(events, Call.class)
                        .map(call -> call.succeeded()
                                        && forgotten.stream()
                                                .anyMatch(fault -> fault.overlaps(call.start(), call.end()))
                                ? call.unanswered()
                                : call)
                        .sorted(Comparator.comparingLong(Call::start))
                        .toList(),
                all(events, Fault.class)
                        .sorted(Comparator.comparingLong(Fault::start))
                        .toList(),
                all(events, Trouble.class).toList(),
                all(events, Shortcut.class).toList());
    }

    private static <T> Stream<T> all(List<Event> events, Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast);
    }

    List<Call> sent(Ask... asks) {
        List<Ask> wanted = List.of(asks);
        return calls.stream().filter(call -> wanted.contains(call.ask())).toList();
    }

    List<Call> answers(Ask... asks) {
        return sent(asks).stream().filter(Call::succeeded).toList();
    }

    History withoutNightlyModels() {
        return new History(
                setup, calls.stream().filter(call -> !call.isNightly()).toList(), faults, troubles, shortcuts);
    }

    /** The answers that tell which version is the latest. */
    List<Call> sightings() {
        return answers(Ask.BLOCKS, Ask.PREDICT, Ask.BLOCK, Ask.EXPORT, Ask.VERSIONS, Ask.TRAIN).stream()
                .filter(call -> call.argument() == Call.NO_ARGUMENT)
                .toList();
    }

    static long versionSeen(Call call) {
        int column = call.ask() == Ask.TRAIN ? 1 : 0;
        return call.rows().stream().mapToLong(row -> number(row, column)).max().orElse(NO_VERSION);
    }

    /** When each version that anyone listed was committed, by the cluster's clock. */
    Map<Commit, Long> commitTimes() {
        Map<Commit, Long> times = new HashMap<>();
        for (Call call : answers(Ask.VERSIONS, Ask.RELEASES)) {
            call.rows().forEach(row -> times.put(new Commit(call.subject(), number(row, 0)), number(row, 3)));
        }
        return times;
    }

    /**
     * The times of {@link #commitTimes}, unless clocks were tampered with, in which case each version counts from when
     * it was first seen.
     */
    Map<Commit, Long> trustedCommitTimes() {
        if (faults.stream().noneMatch(fault -> fault.effect() == Effect.WRONG_TIME)) {
            return commitTimes();
        }
        Map<Commit, Long> times = new HashMap<>();
        for (Call call : answers(Ask.VERSIONS, Ask.RELEASES)) {
            call.rows().forEach(row -> times.merge(new Commit(call.subject(), number(row, 0)), call.end(), Math::min));
        }
        return times;
    }

    /** Whether the fault leaves no group that has most of the gateways and most of all nodes. */
    boolean leavesNoMajority(Fault fault) {
        if (!fault.effect().silences()) {
            return false;
        }
        int nodes = fault.nodes().size();
        int gateways =
                (int) fault.nodes().stream().filter(setup.gateways()::contains).count();
        boolean restMayCommit =
                isMajority(setup.nodes() - nodes, setup.gateways().size() - gateways);
        return !restMayCommit && !(fault.effect() == Effect.CUT_OFF && isMajority(nodes, gateways));
    }

    private boolean isMajority(int nodes, int gateways) {
        return 2 * nodes > setup.nodes() && 2 * gateways > setup.gateways().size();
    }

    static long number(List<String> row, int column) {
        return Long.parseLong(row.get(column));
    }
}
