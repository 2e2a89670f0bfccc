package dev.weft.bench.everyday;

import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Many users who each send one statement at the same moment, and do not try again. */
final class Crowds implements AutoCloseable {
    private static final int DASHBOARD_USERS = 300;
    private static final int SCANNING_USERS = 60;

    private final List<Sql> users;
    private final Answers answers = new Answers();
    private final AtomicInteger answered = new AtomicInteger();
    private int sent;

    private Crowds(Site site, int size) {
        users = IntStream.range(0, size)
                .mapToObj(user -> site.connect("analyst" + user))
                .toList();
    }

    /** Each round has a statement of its own, so none finds the answer of an earlier one. */
    static Row equalJoins(Site site) {
        site.table("orders");
        site.table("customer");
        return site.besideTraining(() -> {
            List<Object> expected = new ArrayList<>();
            Times one = site.time(round -> expected.add(site.sql().rows(join(round))));
            try (var crowd = new Crowds(site, DASHBOARD_USERS)) {
                Times all = site.time(round -> crowd.ask(_ -> join(round), _ -> expected.get(round)));
                String work =
                        DASHBOARD_USERS + " equal joins at once, beside training, sharing results: " + crowd.share();
                return Row.beside(work, all, "One alone", Optional.of(one), crowd.answers);
            }
        });
    }

    private static String join(int round) {
        return """
                SELECT c_mktsegment, count(*), sum(o_orderkey) FROM orders JOIN customer ON o_custkey = c_custkey
                WHERE c_nationkey <> %d GROUP BY 1 ORDER BY 1""".formatted(round);
    }

    static Row differentScans(Site site) {
        String sums = "SELECT count(*), sum(o_orderkey), max(o_comment) FROM " + site.table("orders");
        String group = "o_orderkey / 32 % " + SCANNING_USERS;
        List<List<Object>> expected = site.sql().rows("%s GROUP BY %s ORDER BY %s".formatted(sums, group, group));
        try (var crowd = new Crowds(site, SCANNING_USERS)) {
            crowd.users.forEach(Site::withoutSharing);
            Times times = site.time(_ -> crowd.ask(
                    user -> "%s WHERE %s = %d".formatted(sums, group, user), user -> List.of(expected.get(user))));
            return Row.alone(
                    SCANNING_USERS + " users with a different scan each: " + crowd.share(),
                    times.toString(),
                    crowd.answers);
        }
    }

    private void ask(IntFunction<String> statement, IntFunction<Object> expected) {
        sent += users.size();
        try (var threads =
                Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
            IntStream.range(0, users.size())
                    .forEach(user ->
                            threads.execute(() -> ask(users.get(user), statement.apply(user), expected.apply(user))));
        }
    }

    private void ask(Sql user, String statement, Object expected) {
        try {
            answers.compare(statement, user.rows(statement), expected);
            answered.incrementAndGet();
        } catch (Sql.Failure _) {
            // The row says how many got no answer.
        }
    }

    private String share() {
        return "%d of %d answered".formatted(answered.get(), sent);
    }

    @Override
    public void close() {
        users.forEach(Sql::close);
    }
}
