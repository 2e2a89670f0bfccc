package dev.weft.bench.analysts;

import dev.weft.bench.analysts.Outcome.Verdict;
import dev.weft.bench.analysts.Question.Kind;
import dev.weft.harness.Sql;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The analysts of {@link Analysts}, with their appends, as the background of a run that measures something else. */
public final class SteadyLoad implements AutoCloseable {
    private final Shop shop;
    private final Client observer;
    private final Crowd crowd;
    private final List<Outcome> outcomes = new ArrayList<>();

    /**
     * Makes the analysts' tables, and connects them.
     *
     * @param model the model whose weights they read, which must have a version
     */
    public SteadyLoad(Sql sql, List<URI> gateways, int clients, double scale, String model, long seed) {
        shop = new Shop(scale);
        shop.prepare(sql);
        observer = new Client("bench", gateways, 0);
        Trainee scored = Trainee.create(sql, observer, 2, 64, 256);
        crowd = new Crowd(gateways, clients, shop, new ModelQuestions(sql, model, scored.name(), observer::rows), seed);
    }

    /** Asks questions for some time, and returns when all have been answered or given up. */
    public void run(double perSecond, int seconds) {
        outcomes.addAll(crowd.run(perSecond, seconds, false).outcomes());
    }

    /** The name of the table to which the analysts append, with a suffix such as {@code $versions}. */
    public String appendedTable(String suffix) {
        return shop.ordersTable(suffix);
    }

    public long wrongAnswers() {
        return new Report(outcomes).count(Verdict.WRONG);
    }

    /** Prints the latencies and the errors so far, and returns the main figures. */
    public Map<String, Object> report() {
        Report report = new Report(outcomes);
        report.print("analysts");
        Map<String, Object> figures = new LinkedHashMap<>();
        for (Verdict verdict : Verdict.values()) {
            figures.put(Report.words(verdict), report.count(verdict));
        }
        figures.put("failed_at_first", report.failed().size());
        figures.put("lookup_p99_seconds", report.p99(Kind.LOOKUP));
        return figures;
    }

    @Override
    public void close() {
        crowd.close();
        observer.close();
    }
}
