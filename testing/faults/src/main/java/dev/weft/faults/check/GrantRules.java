package dev.weft.faults.check;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Refusal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Rules about users, each of whom is admitted once and then expelled for good. */
final class GrantRules {
    /** How long after a fault a gateway may still be without its majority. */
    private static final long REJOINING_MILLIS = 15_000;

    private GrantRules() {}

    static void holdEverywhere(History history, Consumer<String> violation) {
        Map<String, Long> admitted = new HashMap<>();
        history.answers(Ask.ADMIT).forEach(call -> admitted.put(call.subject(), call.end()));
        Map<String, Long> expelling = new HashMap<>();
        history.sent(Ask.EXPEL).forEach(call -> expelling.putIfAbsent(call.subject(), call.start()));
        Map<String, Call> expelled = new HashMap<>();
        history.answers(Ask.EXPEL).forEach(call -> expelled.putIfAbsent(call.subject(), call));
        Set<Long> signed = history.answers(Ask.SIGNATURES).stream()
                .flatMap(call -> call.rows().stream())
                .map(row -> History.number(row, 0))
                .collect(Collectors.toSet());
        for (Call visit : history.sent(Ask.VISIT)) {
            Call expulsion = expelled.get(visit.subject());
            if ((visit.succeeded() || signed.contains(visit.argument()))
                    && expulsion != null
                    && expulsion.end() < visit.start()) {
                violation.accept("%s ran %s after %s was confirmed at %d"
                        .formatted(visit.describe(), visit.sql(), expulsion.sql(), expulsion.end()));
            }
            if (admitted.getOrDefault(visit.subject(), Long.MAX_VALUE) < visit.start()
                    && visit.end() < expelling.getOrDefault(visit.subject(), Long.MAX_VALUE)
                    && Refusal.of(visit)
                            .filter(refusal -> !isExcused(refusal, visit, history))
                            .isPresent()) {
                violation.accept(visit.describe() + " had the right, and was told: " + visit.error());
            }
        }
    }

    /**
     * Whether a refusal is allowed. A gateway without a majority checks passwords against what it last knew, and so may
     * not know a new user.
     */
    private static boolean isExcused(Refusal refusal, Call visit, History history) {
        return refusal == Refusal.PASSWORD
                && history.faults().stream()
                        .anyMatch(fault -> fault.overlaps(visit.start() - REJOINING_MILLIS, visit.end()));
    }
}
