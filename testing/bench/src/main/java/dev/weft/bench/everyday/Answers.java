package dev.weft.bench.everyday;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tally of one row's checks. */
final class Answers {
    /** Sums of doubles depend on their order. */
    private static final double TOLERANCE = 1e-9;

    private static final int NAMED_MAX = 3;

    private final Set<String> wrong = new TreeSet<>();
    private int right;

    synchronized void check(String what, boolean isRight) {
        if (isRight) {
            right++;
        } else {
            wrong.add(what);
        }
    }

    void compare(String what, @Nullable Object given, @Nullable Object expected) {
        check(what, agree(given, expected));
    }

    synchronized boolean isWrong() {
        return !wrong.isEmpty();
    }

    private static boolean agree(@Nullable Object given, @Nullable Object expected) {
        if (given instanceof List<?> ours && expected instanceof List<?> theirs) {
            return ours.size() == theirs.size()
                    && IntStream.range(0, ours.size()).allMatch(index -> agree(ours.get(index), theirs.get(index)));
        }
        if (given instanceof Double ours && expected instanceof Number theirs) {
            return Math.abs(ours - theirs.doubleValue()) <= TOLERANCE * Math.abs(ours);
        }
        return String.valueOf(given).equals(String.valueOf(expected));
    }

    @Override
    public synchronized String toString() {
        if (isWrong()) {
            return "WRONG: " + String.join("; ", wrong.stream().limit(NAMED_MAX).toList());
        }
        return right == 0 ? "unchecked" : right + " right";
    }
}
