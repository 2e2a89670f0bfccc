package dev.weft.bench.analysts;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.weft.bench.analysts.Outcome.Failure;
import dev.weft.bench.analysts.Outcome.Verdict;
import dev.weft.bench.analysts.Question.Kind;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** Latencies by class, where an error counts as infinite, and what the errors were. */
public record Report(List<Outcome> outcomes) {
    public double p99(Kind kind) {
        return percentile(of(kind), 99);
    }

    public long count(Verdict verdict) {
        return outcomes.stream().filter(each -> each.verdict() == verdict).count();
    }

    public List<Outcome> failed() {
        return outcomes.stream().filter(each -> each.failure().isPresent()).toList();
    }

    public void print(String title) {
        print("%n%-26s %7s %8s %8s %8s %7s", title, "queries", "p50 ms", "p99 ms", "worst", "errors");
        for (Kind kind : Kind.values()) {
            printLine(words(kind), of(kind));
            var shapes =
                    of(kind).stream().collect(groupingBy(each -> each.question().shape(), TreeMap::new, toList()));
            if (shapes.size() > 1) {
                shapes.forEach((shape, some) -> printLine("  " + shape, some));
            }
        }
        print(
                "%d right, %d wrong, %d could not be checked, %d never answered",
                count(Verdict.RIGHT), count(Verdict.WRONG), count(Verdict.UNCHECKED), count(Verdict.UNANSWERED));
        failed().stream()
                .collect(groupingBy(each -> each.failure().orElseThrow().advice(), TreeMap::new, toList()))
                .forEach((advice, some) -> printErrors(words(advice), some));
    }

    public static void print(String format, Object... values) {
        System.out.println(String.format(Locale.ROOT, format, values));
    }

    public static String words(Enum<?> value) {
        return value.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    private static void printErrors(String advice, List<Outcome> failed) {
        List<Outcome> retried = failed.stream()
                .filter(each -> each.question().kind() != Kind.WRITE)
                .toList();
        double[] sinceDue =
                retried.stream().mapToDouble(Outcome::seconds).sorted().toArray();
        double[] sinceError = retried.stream()
                .mapToDouble(
                        each -> each.seconds() - each.failure().orElseThrow().seconds())
                .sorted()
                .toArray();
        print(
                "%d errors %s, of which %d were writes, which are not sent again",
                failed.size(), advice, failed.size() - retried.size());
        if (!retried.isEmpty()) {
            print(
                    "  a retry succeeded %.1f s after the error (worst %.1f), and %.1f s after it was due (worst %.1f)",
                    percentile(sinceError, 50),
                    percentile(sinceError, 100),
                    percentile(sinceDue, 50),
                    percentile(sinceDue, 100));
        }
        failed.stream()
                .flatMap(each -> each.failure().stream())
                .map(Failure::message)
                .map(message -> message.substring(0, Math.min(message.length(), 200)))
                .distinct()
                .limit(3)
                .forEach(message -> print("  such as: %s", message));
    }

    private static void printLine(String label, List<Outcome> some) {
        print(
                "%-26s %7d %8.0f %8.0f %8.0f %7d",
                label,
                some.size(),
                1000 * percentile(some, 50),
                1000 * percentile(some, 99),
                1000 * percentile(some, 100),
                new Report(some).failed().size());
    }

    private List<Outcome> of(Kind kind) {
        return outcomes.stream().filter(each -> each.question().kind() == kind).toList();
    }

    private static double percentile(List<Outcome> some, int percent) {
        return percentile(some.stream().mapToDouble(Outcome::latency).sorted().toArray(), percent);
    }

    static double percentile(double[] sorted, int percent) {
        return sorted.length == 0 ? Double.NaN : sorted[Math.ceilDiv(sorted.length * percent, 100) - 1];
    }
}
