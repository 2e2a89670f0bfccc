package dev.weft.bench.estate;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Numbered writes, and what an answer must show of them. A write that failed is not sent again, so it may show once and
 * whole, or not at all. One that was confirmed, or that any answer has shown, must show from then on.
 *
 * @param <W> what a write writes
 */
final class Ledger<W> {
    private final Map<Long, W> sent = new ConcurrentHashMap<>();
    private final ConcurrentSkipListSet<Long> confirmed = new ConcurrentSkipListSet<>();
    private long next = 1;

    /** How a write shows in an answer: its rows, and the sum of their temperatures. */
    record Totals(long rows, double sum) {
        static final Totals NONE = new Totals(0, 0);

        Totals plus(Totals other) {
            return new Totals(rows + other.rows, sum + other.sum);
        }
    }

    interface Expectation<W> {
        Totals of(long number, W write);
    }

    /** @param mangled the writes that show twice, in part or with other values, or that were never sent */
    record Faults(List<Long> lost, List<Long> mangled) {
        int count() {
            return lost.size() + mangled.size();
        }
    }

    /** Returns the write's number. */
    synchronized long send(W write) {
        sent.put(next, write);
        return next++;
    }

    /** Takes in a write that an earlier run made. */
    synchronized void adopt(long number, W write) {
        sent.put(number, write);
        confirmed.add(number);
        next = Math.max(next, number + 1);
    }

    synchronized long next() {
        return next;
    }

    boolean confirm(long number) {
        confirmed.add(number);
        return true;
    }

    /** The writes from a number on that a query must show if it is sent now. */
    Set<Long> confirmedFrom(long number) {
        return Set.copyOf(confirmed.tailSet(number));
    }

    /** @param found the totals of each write that the answer shows */
    Faults judge(Map<Long, Totals> found, Set<Long> required, Expectation<W> expected) {
        List<Long> lost = required.stream()
                .filter(number -> !found.containsKey(number) && !Totals.NONE.equals(expect(expected, number)))
                .sorted()
                .toList();
        List<Long> mangled = found.entrySet().stream()
                .filter(shown -> !shown.getValue().equals(expect(expected, shown.getKey())))
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        found.keySet().stream().filter(sent::containsKey).forEach(confirmed::add);
        return new Faults(lost, mangled);
    }

    Totals expect(Expectation<W> expected, long number) {
        W write = sent.get(number);
        return write == null ? Totals.NONE : expected.of(number, write);
    }
}
