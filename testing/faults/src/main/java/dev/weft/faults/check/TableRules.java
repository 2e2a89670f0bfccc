package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Rules about the tables, the model's source among them. */
final class TableRules {
    private record Batch(String table, long number) {
        static Batch of(Call write) {
            return new Batch(write.subject(), write.argument());
        }
    }

    private TableRules() {}

    static void unchanged(History history, Consumer<String> violation) {
        Map<Batch, Long> sent = new HashMap<>();
        history.sent(Ask.APPEND).forEach(call -> sent.merge(Batch.of(call), call.start(), Math::min));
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
        List<Call> sums = history.answers(Ask.CHECKSUM);
        sums.stream()
                .filter(sum -> !sum.rows().equals(sums.getFirst().rows()))
                .forEach(sum -> violation.accept(sum.describe() + " returned " + sum.rows() + ", not "
                        + sums.getFirst().rows()));
        for (Call call : history.answers(Ask.LOOKUP)) {
            var written =
                    List.of(List.of(String.valueOf(call.argument()), String.valueOf(Rows.label(call.argument()))));
            if (!call.rows().equals(written)) {
                violation.accept(call.describe() + " returned " + call.rows() + ", not " + written);
            }
        }
    }

    static void writesKept(History history, Consumer<String> violation) {
        Map<Batch, Long> confirmed = confirmed(history);
        Map<Batch, Long> deleting = new HashMap<>();
        history.sent(Ask.DELETE).stream()
                .filter(call -> !ErrorRules.isRefused(call))
                .forEach(call -> deleting.putIfAbsent(Batch.of(call), call.start()));
        for (Call read : history.answers(Ask.BATCHES)) {
            for (List<String> row : read.rows()) {
                var batch = new Batch(read.subject(), number(row, 0));
                int written = Rows.inBatch(batch.number());
                if (number(row, 1) != written || number(row, 2) != written) {
                    violation.accept(
                            "%s has %s rows with %s ids, not %d".formatted(batch, row.get(1), row.get(2), written));
                }
            }
            missingFrom(read, confirmed)
                    .filter(batch -> deleting.getOrDefault(batch, Long.MAX_VALUE) > read.end())
                    .forEach(batch -> violation.accept("%s, confirmed at %d, is missing from %s"
                            .formatted(batch, confirmed.get(batch), read.describe())));
        }
    }

    /** A deletion is confirmed by its answer, or by any read that has missed the rows since it was sent. */
    static void deletesKept(History history, Consumer<String> violation) {
        Map<Batch, Long> confirmed = confirmed(history);
        confirmed
                .keySet()
                .retainAll(history.sent(Ask.DELETE).stream().map(Batch::of).collect(Collectors.toSet()));
        Map<Batch, Long> gone = new HashMap<>();
        history.answers(Ask.DELETE).forEach(call -> gone.putIfAbsent(Batch.of(call), call.end()));
        List<Call> reads = history.answers(Ask.BATCHES);
        reads.forEach(read -> missingFrom(read, confirmed).forEach(batch -> gone.merge(batch, read.end(), Math::min)));
        for (Call read : reads) {
            shownBy(read).stream()
                    .filter(batch -> gone.getOrDefault(batch, Long.MAX_VALUE) < read.start())
                    .forEach(batch -> violation.accept(
                            "%s, gone at %d, is back in %s".formatted(batch, gone.get(batch), read.describe())));
        }
    }

    /** A write is confirmed by its answer, or by any read that has shown it. */
    private static Map<Batch, Long> confirmed(History history) {
        Map<Batch, Long> confirmed = new HashMap<>();
        history.answers(Ask.APPEND).forEach(call -> confirmed.merge(Batch.of(call), call.end(), Math::min));
        history.answers(Ask.BATCHES)
                .forEach(read -> shownBy(read).forEach(batch -> confirmed.merge(batch, read.end(), Math::min)));
        return confirmed;
    }

    /** The batches that the read asked for and did not get, though they were confirmed before it began. */
    private static Stream<Batch> missingFrom(Call read, Map<Batch, Long> confirmed) {
        Set<Batch> shown = shownBy(read);
        return confirmed.keySet().stream()
                .filter(batch -> batch.table().equals(read.subject())
                        && (batch.number() == 0 || batch.number() > read.argument()))
                .filter(batch -> confirmed.get(batch) < read.start() && !shown.contains(batch));
    }

    private static Set<Batch> shownBy(Call read) {
        return read.rows().stream()
                .map(row -> new Batch(read.subject(), number(row, 0)))
                .collect(Collectors.toSet());
    }
}
