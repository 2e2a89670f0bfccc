package dev.weft.bench.everyday;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** One application that sends short statements, one after another. A large query gives the answers to expect. */
final class ShortStatements {
    private record Question(String sql, List<?> answer) {}

    private final Site site;
    private final int seconds;
    private int asked;

    ShortStatements(Site site, int seconds) {
        this.site = site;
        this.seconds = seconds;
    }

    List<Row> lookups() {
        site.sql().execute("""
                CREATE TABLE IF NOT EXISTS orders_by_key WITH (bucketed_by = ARRAY['o_orderkey'], bucket_count = 64)
                AS SELECT * FROM %s""".formatted(site.table("orders")));
        return measure(
                "A lookup",
                site.sql().rows("SELECT * FROM orders WHERE o_orderkey % 211 = 1").stream()
                        .map(row ->
                                new Question("SELECT * FROM orders_by_key WHERE o_orderkey = " + row.getFirst(), row))
                        .toList());
    }

    List<Row> scores() {
        Scoring.modelOfShipments(site, "small", "hidden = ARRAY[128, 64]");
        String many = """
                SELECT carrier, service, weight_kg, pieces, probabilities[2] FROM TABLE(predict(model => 'small', input => TABLE(
                    SELECT * FROM shipments WHERE shipment_id <= 20000)))""";
        return measure(
                "The score of one row",
                site.sql().rows(many).stream()
                        .filter(row -> !row.contains(null))
                        .map(row -> new Question(scoreOf(row.subList(0, 4)), row.subList(4, 5)))
                        .toList());
    }

    private static String scoreOf(List<Object> features) {
        return """
                SELECT probabilities[2] FROM TABLE(predict(model => 'small', input => TABLE(
                    SELECT '%s' AS carrier, '%s' AS service, DOUBLE '%s' AS weight_kg, %s AS pieces)))""".formatted(features.toArray());
    }

    private List<Row> measure(String work, List<Question> inOrder) {
        List<Question> questions = new ArrayList<>(inOrder);
        Collections.shuffle(questions, new Random(1));
        return List.of(quiet(work, questions), site.besideTraining(() -> {
            var answers = new Answers();
            return Row.alone(work + ", beside training", describe(round(questions, answers)), answers);
        }));
    }

    private Row quiet(String work, List<Question> questions) {
        var answers = new Answers();
        round(questions, answers);
        List<Double> latencies = new ArrayList<>();
        List<Double> costs = new ArrayList<>();
        for (int round = 0; round < site.rounds(); round++) {
            double before = site.processorSeconds();
            List<Double> more = round(questions, answers);
            costs.add(1000 * (site.processorSeconds() - before) / more.size());
            latencies.addAll(more);
        }
        String cost = String.format(
                Locale.ROOT,
                "processors %.1f ms (%.1f to %.1f), ",
                Times.quantile(costs, 0.5),
                Collections.min(costs),
                Collections.max(costs));
        return Row.alone(work, cost + describe(latencies), answers);
    }

    private List<Double> round(List<Question> questions, Answers answers) {
        List<Double> latencies = new ArrayList<>();
        for (double spent = 0; spent < seconds; spent += latencies.getLast()) {
            Question question = questions.get(asked++ % questions.size());
            latencies.add(Times.secondsOf(() ->
                    answers.compare(question.sql(), site.sql().rows(question.sql()), List.of(question.answer()))));
        }
        return latencies;
    }

    private static String describe(List<Double> latencies) {
        return String.format(
                Locale.ROOT,
                "p50 %.1f ms, p99 %.1f ms",
                1000 * Times.quantile(latencies, 0.5),
                1000 * Times.quantile(latencies, 0.99));
    }
}
