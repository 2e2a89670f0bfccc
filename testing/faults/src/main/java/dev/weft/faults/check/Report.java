package dev.weft.faults.check;

import dev.weft.faults.check.Recoveries.Recovery;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Fault;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Prints what a record shows. */
public final class Report {
    private static final int EXAMPLES = 5;
    private static final int ERROR_KINDS = 12;

    private Report() {}

    /** Prints the report, and returns whether every promise was kept. */
    public static boolean print(History history, PrintStream out) {
        out.printf(
                "%nSeed %d, %d nodes: %d statements, of which %d failed; %d commits seen%n",
                history.setup().seed(),
                history.setup().nodes(),
                history.calls().size(),
                history.calls().stream().filter(call -> !call.succeeded()).count(),
                history.commitTimes().size());
        out.println("Answers: "
                + count(history.answers(Ask.values()).stream()
                        .map(call -> call.ask().name())
                        .toList()));
        out.println(history.faults().size() + " faults: "
                + count(history.faults().stream().map(Fault::kind).toList()));
        printUnseenWork(history, out);
        printErrors(history, out);
        printRecoveries(Recoveries.in(history), out);
        boolean allKept = true;
        out.println();
        for (Promise promise : Promise.values()) {
            List<String> violations = promise.violationsIn(history);
            allKept &= violations.isEmpty();
            out.printf(
                    "%-6s %s: %s%s%n",
                    violations.isEmpty() ? "kept" : "BROKEN",
                    promise,
                    promise.text(),
                    violations.isEmpty() ? "" : " (" + violations.size() + " findings)");
            violations.stream().limit(EXAMPLES).forEach(violation -> out.println("         " + violation));
        }
        return allKept;
    }

    /** Shows that the rules had something to judge where no client asks for the work. */
    private static void printUnseenWork(History history, PrintStream out) {
        out.println("Answers without a query: " + history.shortcuts().size());
        List<Call> looks = history.answers(Ask.MERGES);
        if (!looks.isEmpty()) {
            List<String> last = looks.getLast().rows().getFirst();
            out.printf(
                    "Merges: %s versions left %s files, and merged ones hold %s rows%n",
                    last.get(0), last.get(1), last.get(2));
        }
        history.answers(Ask.SHARES)
                .forEach(look -> out.printf("Bytes of the moving table (%s): %s%n", look.client(), look.rows()));
    }

    private static void printErrors(History history, PrintStream out) {
        out.printf("%nThe commonest errors%n");
        count(history.calls().stream()
                        .filter(call -> !call.succeeded())
                        .map(call ->
                                call.error().lines().findFirst().orElse("").replaceAll("[\\w./:-]*\\d[\\w./:-]*", "#"))
                        .toList())
                .entrySet()
                .stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(ERROR_KINDS)
                .forEach(error -> out.printf("%6d  %.150s%n", error.getValue(), error.getKey()));
    }

    private static void printRecoveries(List<Recovery> recoveries, PrintStream out) {
        out.printf("%n%-36s %5s %18s %18s%n", "Seconds without (median, worst)", "times", "a commit", "a read");
        recoveries.stream()
                .collect(Collectors.groupingBy(Recovery::label, TreeMap::new, Collectors.toList()))
                .forEach((label, group) -> out.printf(
                        "%-36s %5d %18s %18s%n",
                        label,
                        group.size(),
                        spread(group, Recovery::trainingMillis),
                        spread(group, Recovery::readMillis)));
        recoveries.stream()
                .filter(Recovery::missesTarget)
                .forEach(slow -> out.printf(
                        "over target: %s of %s at %d: %.1f s without a commit, %.1f s without a read%n",
                        slow.label(),
                        slow.faults().getFirst().nodes(),
                        slow.faults().getFirst().start(),
                        slow.trainingMillis() / 1e3,
                        slow.readMillis() / 1e3));
    }

    private static String spread(List<Recovery> group, ToLongFunction<Recovery> millis) {
        long[] sorted = group.stream().mapToLong(millis).sorted().toArray();
        return "%.1f, %.1f".formatted(sorted[sorted.length / 2] / 1e3, sorted[sorted.length - 1] / 1e3);
    }

    private static Map<String, Long> count(List<String> names) {
        return names.stream().collect(Collectors.groupingBy(name -> name, TreeMap::new, Collectors.counting()));
    }
}
