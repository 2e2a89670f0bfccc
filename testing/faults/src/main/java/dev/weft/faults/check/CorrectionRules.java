package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Parts;
import dev.weft.faults.record.Parts.Mistake;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Rules about the tables whose {@link Parts} several clients put right at once, and about the models that are then trained on them. */
final class CorrectionRules {
    private record Part(String table, long number) {
        static Part of(Call correction) {
            return new Part(correction.subject(), correction.argument());
        }
    }

    private CorrectionRules() {}

    /** A correction's only rival is an earlier try of its own, whose outcome is unknown. */
    static void changeApart(History history, Consumer<String> violation) {
        Set<Part> mayYetLand = new HashSet<>();
        for (Call call : history.sent(Ask.CORRECT)) {
            if (ErrorRules.isConflict(call) && !mayYetLand.contains(Part.of(call))) {
                violation.accept(call.describe() + " shared no row with another, and was told: " + call.error());
            } else if (!call.succeeded() && !ErrorRules.isRefused(call)) {
                mayYetLand.add(Part.of(call));
            }
        }
    }

    /** A correction is confirmed by its answer, or by any read that has shown it. */
    static void hold(History history, Consumer<String> violation) {
        Map<Part, Long> sent = new HashMap<>();
        Map<Part, Long> confirmed = new HashMap<>();
        for (Call call : history.sent(Ask.CORRECT)) {
            if (!ErrorRules.isRefused(call)) {
                sent.putIfAbsent(Part.of(call), call.start());
            }
            if (call.succeeded()) {
                confirmed.putIfAbsent(Part.of(call), call.end());
            }
        }
        for (Call read : history.answers(Ask.PARTS)) {
            for (int number = 0; number < Parts.MISTAKEN; number++) {
                var part = new Part(read.subject(), number);
                List<Integer> counts = countsOf(number, read);
                Mistake mistake = Mistake.in(number);
                if (counts.equals(mistake.counts(true)) && sent.getOrDefault(part, Long.MAX_VALUE) <= read.end()) {
                    confirmed.merge(part, read.end(), Math::min);
                } else if (!counts.equals(mistake.counts(false))
                        || confirmed.getOrDefault(part, Long.MAX_VALUE) < read.start()) {
                    violation.accept("%s found these rows, ids and right labels in the %s part %d: %s"
                            .formatted(read.describe(), mistake, number, counts));
                }
            }
        }
    }

    private static List<Integer> countsOf(int part, Call read) {
        return read.rows().stream()
                .filter(row -> number(row, 0) == part)
                .findFirst()
                .map(row -> row.stream().skip(1).map(Integer::valueOf).toList())
                .orElse(List.of(0, 0, 0));
    }

    static void trainAlike(History history, Consumer<String> violation) {
        List<Call> results = history.answers(Ask.RETRAINED);
        Optional<String> expected = results.stream()
                .filter(call -> call.client().equals(Call.REFERENCE))
                .findFirst()
                .map(call -> call.rows().getFirst().getFirst());
        for (Call result : results) {
            List<String> row = result.rows().getFirst();
            if (expected.isEmpty() || !Objects.equals(row.getFirst(), expected.get())) {
                violation.accept("%s has the fingerprint %s, and a table without mistakes gave %s"
                        .formatted(result.describe(), row.getFirst(), expected.orElse("none")));
            } else if (row.getLast() != null) {
                violation.accept(result.describe() + " shows a job that failed: " + row.getLast());
            }
        }
    }
}
