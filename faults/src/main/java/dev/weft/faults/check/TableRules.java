package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Rows;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Rules about the tables, the model's source among them. */
final class TableRules {
    private record Batch(String table, long number) {}

    private TableRules() {}

    static void unchanged(History history, Consumer<String> violation) {
        Map<Batch, Long> sent = new HashMap<>();
        history.calls().stream()
                .filter(call -> call.ask() == Ask.APPEND)
                .forEach(call -> sent.merge(new Batch(call.subject(), call.argument()), call.start(), Math::min));
        for (Call call : history.answers(Ask.BATCHES)) {
            for (List<String> row : call.rows()) {
                var batch = new Batch(call.subject(), number(row, 0));
                if (sent.getOrDefault(batch, Long.MAX_VALUE) > call.end()) {
                    violation.accept(batch + " was read, but nobody had written it");
                } else if (number(row, 3) != number(row, 1)) {
                    violation.accept("%s has %d changed rows".formatted(batch, number(row, 1) - number(row, 3)));
                }
            }
        }
        for (Call call : history.answers(Ask.LOOKUP)) {
            var written =
                    List.of(List.of(String.valueOf(call.argument()), String.valueOf(Rows.label(call.argument()))));
            if (!call.rows().equals(written)) {
                violation.accept(call.describe() + " returned " + call.rows() + ", not " + written);
            }
        }
    }

    /** A write is confirmed by its answer, or by any read that has shown it. */
    static void writesKept(History history, Consumer<String> violation) {
        Map<Batch, Long> confirmed = new HashMap<>();
        history.answers(Ask.APPEND)
                .forEach(call -> confirmed.merge(new Batch(call.subject(), call.argument()), call.end(), Math::min));
        List<Call> reads = history.answers(Ask.BATCHES);
        for (Call call : reads) {
            call.rows()
                    .forEach(row -> confirmed.merge(new Batch(call.subject(), number(row, 0)), call.end(), Math::min));
        }
        for (Call call : reads) {
            Set<Batch> found = new HashSet<>();
            for (List<String> row : call.rows()) {
                var batch = new Batch(call.subject(), number(row, 0));
                int written = Rows.inBatch(batch.number());
                found.add(batch);
                if (number(row, 1) != written || number(row, 2) != written) {
                    violation.accept(
                            "%s has %s rows with %s ids, not %d".formatted(batch, row.get(1), row.get(2), written));
                }
            }
            confirmed.forEach((batch, at) -> {
                boolean asked = batch.table().equals(call.subject())
                        && (batch.number() == 0 || batch.number() > call.argument());
                if (asked && at < call.start() && !found.contains(batch)) {
                    violation.accept("%s, confirmed at %d, is missing from %s".formatted(batch, at, call.describe()));
                }
            });
        }
    }
}
