package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Advice;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Rules that hold errors to their word. */
final class ErrorRules {
    private static final Set<Advice> REFUSALS = Set.of(Advice.SEND_AGAIN, Advice.NOTHING_CHANGED);

    private record Write(String table, long number) {}

    private ErrorRules() {}

    static void refusalsChangeNothing(History history, Consumer<String> violation) {
        Map<Write, Call> seen = new HashMap<>();
        for (Call read : history.answers(Ask.BATCHES, Ask.MARKS)) {
            for (List<String> row : read.rows()) {
                List<Long> numbers = read.ask() == Ask.MARKS ? MarkRules.marks(row) : List.of(number(row, 0));
                numbers.forEach(number -> seen.putIfAbsent(new Write(read.subject(), number), read));
            }
        }
        for (Call write : history.sent(Ask.APPEND, Ask.MARK)) {
            Call read = seen.get(new Write(write.subject(), write.argument()));
            if (read != null && isRefused(write)) {
                violation.accept(
                        "%s shows in %s, but was told: %s".formatted(write.describe(), read.describe(), write.error()));
            }
        }
    }

    static boolean isConflict(Call write) {
        return !write.succeeded() && write.error().contains("Another statement");
    }

    static boolean isRefused(Call write) {
        return !write.succeeded() && REFUSALS.contains(Advice.in(write.error()));
    }

    /**
     * Checks that every failed query says to retry. Nothing is wrong with the workload's queries, so each failure comes
     * from a fault and will pass.
     */
    static void failuresSayRetry(History history, Consumer<String> violation) {
        for (Call call : history.calls()) {
            if (!call.succeeded() && call.ask().isQuery() && Advice.in(call.error()) == Advice.NONE) {
                violation.accept(call.describe() + " was told only: " + call.error());
            }
        }
    }
}
