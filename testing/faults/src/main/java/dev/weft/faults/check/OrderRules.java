package dev.weft.faults.check;

import static dev.weft.faults.check.History.versionSeen;

import dev.weft.faults.check.History.Commit;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Fault;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Rules about when versions appear. */
final class OrderRules {
    /**
     * How long after a cut a commit may still land, because it had its majority's word just before. This also covers
     * clocks that differ.
     */
    private static final long IN_FLIGHT_MILLIS = 5_000;

    private OrderRules() {}

    /**
     * Checks that no read is older than what any client had seen before it began. That is stronger than the promise to
     * one client.
     */
    static void neverBackwards(History history, Consumer<String> violation) {
        List<Call> byStart = history.sightings();
        List<Call> byEnd =
                byStart.stream().sorted(Comparator.comparingLong(Call::end)).toList();
        Map<String, Call> newestEnded = new HashMap<>();
        Map<List<String>, Call> clientsLast = new HashMap<>();
        int ended = 0;
        for (Call call : byStart) {
            for (; byEnd.get(ended).end() < call.start(); ended++) {
                Call done = byEnd.get(ended);
                newestEnded.merge(done.subject(), done, (a, b) -> versionSeen(a) >= versionSeen(b) ? a : b);
            }
            notOlder(call, newestEnded.get(call.subject()), violation);
            Call own = clientsLast.put(List.of(call.client(), call.subject()), call);
            if (own != null && own.end() <= call.start()) {
                notOlder(call, own, violation);
            }
        }
        noVanishing(history, violation);
        noUntraining(history, violation);
    }

    private static void notOlder(Call call, Call earlier, Consumer<String> violation) {
        if (earlier != null && versionSeen(call) < versionSeen(earlier)) {
            violation.accept("%s saw version %d after %s saw %d"
                    .formatted(call.describe(), versionSeen(call), earlier.describe(), versionSeen(earlier)));
        }
    }

    /** "Does not exist" is a stale answer too, about something that was seen and has not been dropped. */
    private static void noVanishing(History history, Consumer<String> violation) {
        Map<String, Long> seen = new HashMap<>();
        history.answers(Ask.VERSIONS, Ask.BATCHES).forEach(call -> seen.merge(call.subject(), call.end(), Math::min));
        Map<String, Long> dropped = new HashMap<>();
        history.calls().stream()
                .filter(call -> call.ask() == Ask.DROP)
                .forEach(call -> dropped.merge(call.subject(), call.start(), Math::min));
        for (Call call : history.calls()) {
            if (!call.succeeded()
                    && call.error().matches("(?s).*(Table|Schema|Model) '[^']*' does not exist.*")
                    && call.start() > seen.getOrDefault(call.subject(), Long.MAX_VALUE)
                    && call.end() < dropped.getOrDefault(call.subject(), Long.MAX_VALUE)) {
                violation.accept(call.describe() + " was told: " + call.error());
            }
        }
    }

    private static void noUntraining(History history, Consumer<String> violation) {
        Map<String, Long> trained = new HashMap<>();
        history.sightings().stream()
                .filter(call -> versionSeen(call) != History.NO_VERSION)
                .forEach(call -> trained.merge(call.subject(), call.end(), Math::min));
        for (Call call : history.calls()) {
            if (!call.succeeded()
                    && call.error().contains("has no version yet")
                    && call.start() > trained.getOrDefault(call.subject(), Long.MAX_VALUE)) {
                violation.accept(call.describe() + " was told: " + call.error());
            }
        }
    }

    static void noMinorityCommit(History history, Consumer<String> violation) {
        Map<Commit, Long> times = history.trustedCommitTimes();
        List<Call> sightings = history.sightings();
        for (Fault fault :
                history.faults().stream().filter(history::leavesNoMajority).toList()) {
            long from = fault.start() + IN_FLIGHT_MILLIS;
            String during = " during the %s of %s from %d to %d"
                    .formatted(fault.kind(), fault.nodes(), fault.start(), fault.end());
            times.forEach((commit, at) -> {
                if (at > from && at < fault.end() - IN_FLIGHT_MILLIS) {
                    violation.accept(commit + " was committed at " + at + during);
                }
            });
            // Check the same by what the clients saw, without trusting the cluster's clock.
            Map<String, Set<Long>> seen = new HashMap<>();
            sightings.stream()
                    .filter(call -> call.start() > from && call.end() < fault.end())
                    .forEach(call -> seen.computeIfAbsent(call.subject(), _ -> new TreeSet<>())
                            .add(versionSeen(call)));
            seen.forEach((model, versions) -> {
                if (versions.size() > 1) {
                    violation.accept(model + " went through the versions " + versions + during);
                }
            });
        }
    }
}
