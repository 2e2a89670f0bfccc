package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Rules about the rows that updates lengthen, a mark at a time. */
final class MarkRules {
    private MarkRules() {}

    /** Every state of a row must begin with every earlier one, and hold only marks that had been sent, each once. */
    static void oneOrder(History history, Consumer<String> violation) {
        Map<Long, Long> sent = new HashMap<>();
        history.sent(Ask.MARK).forEach(call -> sent.put(call.argument(), call.start()));
        Map<Long, List<Long>> longest = new HashMap<>();
        for (Call read : history.answers(Ask.MARKS)) {
            if (read.rows().stream().map(List::getFirst).distinct().count()
                    < read.rows().size()) {
                violation.accept(read.describe() + " has a key twice: " + read.rows());
            }
            for (List<String> row : read.rows()) {
                long key = number(row, 0);
                List<Long> marks = marks(row);
                List<Long> other = longest.getOrDefault(key, List.of());
                int common = Math.min(marks.size(), other.size());
                if (!marks.subList(0, common).equals(other.subList(0, common))) {
                    violation.accept("%s has %s, and another read %s".formatted(read.describe(), marks, other));
                } else if (Set.copyOf(marks).size() < marks.size()) {
                    violation.accept(read.describe() + " shows an update that was made twice: " + marks);
                } else if (!asksFor(read, key)
                        || marks.stream().anyMatch(mark -> sent.getOrDefault(mark, Long.MAX_VALUE) > read.end())) {
                    violation.accept(read.describe() + " shows what nobody had written there: " + row);
                } else if (marks.size() > common) {
                    longest.put(key, marks);
                }
            }
        }
    }

    /** A mark is confirmed by its answer, or by any read that has shown it. */
    static void lookupsAreFresh(History history, Consumer<String> violation) {
        Map<Long, Long> confirmed = new TreeMap<>();
        history.answers(Ask.MARK).forEach(call -> confirmed.put(call.argument(), call.end()));
        List<Call> reads = history.answers(Ask.MARKS);
        reads.forEach(read -> marksIn(read).forEach(mark -> confirmed.merge(mark, read.end(), Math::min)));
        for (Call read : reads) {
            Set<Long> found = Set.copyOf(marksIn(read));
            confirmed.forEach((mark, at) -> {
                if (at < read.start() && asksFor(read, Rows.keyOf(mark)) && !found.contains(mark)) {
                    violation.accept(
                            "mark %d, confirmed at %d, is missing from %s".formatted(mark, at, read.describe()));
                }
            });
        }
    }

    private static boolean asksFor(Call read, long key) {
        return read.argument() == Call.NO_ARGUMENT || read.argument() == key;
    }

    private static List<Long> marksIn(Call read) {
        return read.rows().stream().flatMap(row -> marks(row).stream()).toList();
    }

    static List<Long> marks(List<String> row) {
        return Stream.of(row.get(1).split(" ")).map(Long::valueOf).toList();
    }
}
