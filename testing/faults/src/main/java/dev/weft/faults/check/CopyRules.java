package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.check.History.Commit;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Rules about where the bytes are. */
final class CopyRules {
    private static final int COPIES = 2;

    /**
     * How long a commit may come after its files were synced. A copy can be synced, then destroyed, and only then be
     * named in a commit.
     */
    private static final long SYNC_TO_COMMIT_MILLIS = 30_000;

    private CopyRules() {}

    static void twoCopies(History history, Consumer<String> violation) {
        for (Call call : history.answers(Ask.VERSIONS, Ask.RELEASES)) {
            call.rows().stream()
                    .filter(row -> number(row, 2) < COPIES)
                    .forEach(row -> violation.accept("version %s of %s was committed with %s copy"
                            .formatted(row.get(0), call.subject(), row.get(2))));
        }
        for (Call call : history.answers(Ask.PLACEMENT)) {
            // A holder that is down cannot say that it has a copy, so only a cluster that is well is held to this.
            if (call.client().equals(Call.REFERENCE) || call.client().equals(Call.LAST)) {
                call.rows().stream()
                        .filter(row -> number(row, 1) < COPIES)
                        .forEach(row -> violation.accept("%s found a file of version %s on %s machines"
                                .formatted(call.describe(), row.get(0), row.get(1))));
            }
        }
        Map<Commit, Long> times = history.trustedCommitTimes();
        Map<Commit, Long> thirdCopies = thirdCopies(history);
        for (Call call : history.answers(Ask.DISKS)) {
            for (List<String> row : call.rows()) {
                var commit = new Commit(call.subject(), number(row, 0));
                int due = thirdCopies.getOrDefault(commit, Long.MAX_VALUE) < call.start() ? COPIES + 1 : COPIES;
                Long committed = times.get(commit);
                if (call.client().equals(Call.LAST) && number(row, 1) < COPIES) {
                    violation.accept("a file of %s was left on %s disks in the end".formatted(commit, row.get(1)));
                } else if (committed != null
                        && number(row, 1) < due - copiesDestroyed(history, committed, call.end())) {
                    violation.accept("a file of %s was on %s disks, not %d".formatted(commit, row.get(1), due));
                }
            }
        }
    }

    /** When a version was first said to have more than two copies. */
    private static Map<Commit, Long> thirdCopies(History history) {
        Map<Commit, Long> said = new HashMap<>();
        for (Call call : history.answers(Ask.VERSIONS)) {
            call.rows().stream()
                    .filter(row -> number(row, 2) > COPIES)
                    .forEach(row -> said.merge(new Commit(call.subject(), number(row, 0)), call.end(), Math::min));
        }
        return said;
    }

    /**
     * How many copies the faults may have destroyed. Kills and power losses excuse nothing, since a copy that counts
     * has been synced.
     */
    private static long copiesDestroyed(History history, long committed, long looked) {
        return history.faults().stream()
                .filter(fault ->
                        fault.effect().destroysCopies() && fault.overlaps(committed - SYNC_TO_COMMIT_MILLIS, looked))
                .mapToLong(fault -> fault.nodes().size())
                .sum();
    }

    /**
     * Checks that dropped files are deleted. The first count is from before anything was written, and the last from
     * after all of it was dropped.
     */
    static void spaceReturns(History history, Consumer<String> violation) {
        List<Long> counts = history.answers(Ask.FILES).stream()
                .flatMap(call -> call.rows().stream())
                .map(row -> number(row, 0))
                .toList();
        if (!counts.isEmpty() && counts.getLast() > counts.getFirst()) {
            violation.accept("the nodes still hold %d files, and had %d before the run"
                    .formatted(counts.getLast(), counts.getFirst()));
        }
    }

    /**
     * Checks that no statement reports a lost file. The documents allow one false alarm: to a statement on a gateway
     * that has been out of touch for a minute.
     */
    static void nothingLost(History history, Consumer<String> violation) {
        for (Call call : history.calls()) {
            if (!call.succeeded()
                    && call.error().contains(" is lost")
                    && history.faults().stream()
                            .noneMatch(fault -> fault.nodes().contains(call.gateway())
                                    && fault.end() - fault.start() >= 60_000
                                    && fault.overlaps(call.start(), call.end()))) {
                violation.accept(call.describe() + " was told: " + call.error());
            }
        }
    }
}
