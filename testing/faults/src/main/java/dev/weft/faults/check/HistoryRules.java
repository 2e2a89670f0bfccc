package dev.weft.faults.check;

import static dev.weft.faults.check.History.number;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Effect;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Event.Fault;
import dev.weft.faults.record.Rows;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Rules about tables' earlier versions, and about dropped tables. The retention is longer than any run. */
final class HistoryRules {
    /** How far the recorder's clock may be from the nodes'. */
    private static final long SKEW_MILLIS = 100;

    /** How long the gateways may take to notice that a clock has been set. */
    private static final long NOTICE_MILLIS = 3000;

    private HistoryRules() {}

    static void holds(History history, Consumer<String> violation) {
        Set<String> undropped =
                history.sent(Ask.UNDROP).stream().map(Call::subject).collect(Collectors.toSet());
        for (Call read : history.sent(Ask.PAST, Ask.BATCHES)) {
            if (read.isAnswered()
                    && !read.succeeded()
                    && (read.ask() == Ask.PAST || undropped.contains(read.subject()))) {
                violation.accept(read.describe() + " was told: " + read.error());
            }
        }
        boolean timeIsRight = mostClocksStayRight(history);
        List<Call> appends = history.sent(Ask.APPEND);
        List<Call> deletes = history.sent(Ask.DELETE);
        for (Call read : history.answers(Ask.PAST)) {
            read.rows().stream()
                    .filter(row -> !row.subList(1, row.size())
                            .equals(Collections.nCopies(3, String.valueOf(Rows.inBatch(number(row, 0))))))
                    .forEach(row -> violation.accept(read.describe() + " has a batch that is not whole: " + row));
            if (timeIsRight) {
                showsItsMoment(read, appends, deletes, violation);
            }
        }
    }

    /** The catalog goes by the median of the gateways' clocks. */
    private static boolean mostClocksStayRight(History history) {
        List<String> gateways = history.setup().gateways();
        List<Fault> wrong = history.faults().stream()
                .filter(fault -> fault.effect() == Effect.WRONG_TIME)
                .toList();
        return wrong.stream()
                .allMatch(fault -> 2
                                * wrong.stream()
                                        .filter(other -> other.overlaps(fault.start() - NOTICE_MILLIS, fault.start()))
                                        .flatMap(other -> other.nodes().stream())
                                        .filter(gateways::contains)
                                        .distinct()
                                        .count()
                        < gateways.size());
    }

    private static void showsItsMoment(Call read, List<Call> appends, List<Call> deletes, Consumer<String> violation) {
        long moment = read.argument();
        Predicate<Call> surelyMade = write -> write.succeeded() && write.end() < moment - SKEW_MILLIS;
        Predicate<Call> perhapsMade = write -> !ErrorRules.isRefused(write) && write.start() <= moment + SKEW_MILLIS;
        Set<Long> shown = read.rows().stream().map(row -> number(row, 0)).collect(Collectors.toSet());
        Set<Long> perhapsDeleted = batches(deletes, read, perhapsMade);
        batches(appends, read, surelyMade).stream()
                .filter(batch -> !shown.contains(batch) && !perhapsDeleted.contains(batch))
                .forEach(batch -> violation.accept(
                        "%s lacks batch %d, which was there at %d".formatted(read.describe(), batch, moment)));
        Set<Long> perhapsWritten = batches(appends, read, perhapsMade);
        Set<Long> deleted = batches(deletes, read, surelyMade);
        shown.stream()
                .filter(batch -> !perhapsWritten.contains(batch) || deleted.contains(batch))
                .forEach(batch -> violation.accept(
                        "%s has batch %d, which was not there at %d".formatted(read.describe(), batch, moment)));
    }

    private static Set<Long> batches(List<Call> writes, Call read, Predicate<Call> counts) {
        return writes.stream()
                .filter(write -> write.subject().equals(read.subject()) && counts.test(write))
                .map(Call::argument)
                .collect(Collectors.toSet());
    }
}
