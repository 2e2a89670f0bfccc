package dev.weft.harness.hostile;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/** Ways in which clients have ended a gateway or locked others out of it, and their near relatives. */
public enum Attack {
    /** Three hundred users send small joins without a pause. They behave well, but are too many. */
    JOINS(300, (siege, user) -> siege.run(user, siege.target().join(), Integer.MAX_VALUE)),

    /** Statements of 1.9 MB that are posted and never asked after. */
    UNPOLLED_TEXTS(30, (siege, user) -> siege.run(user, Texts.LONG, 0)),

    /** Statements that are nearly too long, and are run to their end, after which the engine remembers them. */
    LONG_TEXTS(30, (siege, user) -> siege.run(user, Texts.LONG.substring(0, 990_000), Integer.MAX_VALUE)),

    /** One user starts tiny queries, and leaves them unread. */
    LEFT_OPEN(20, (siege, _) -> siege.run(Texts.loner(siege), "SELECT 1", 1)),

    /** Many users do the same. */
    LEFT_OPEN_BY_MANY(100, (siege, user) -> siege.run(user, "SELECT 1", 1)),

    SLOW_BODIES(300, (siege, user) -> siege.stall(siege.head("POST", "/v1/statement", user, 5000) + "\r\nSELECT", " ")),

    /** Half of them stay within the limit for one request. */
    ENDLESS_HEADERS(600, (siege, user) -> {
        String filling = Texts.LONG.substring(0, ThreadLocalRandom.current().nextBoolean() ? 60_000 : 1_900_000);
        siege.stall(siege.head("GET", "/v1/info", user, 0) + "X: " + filling, "x");
    }),

    /** Each asks forty times for a page of several megabytes, and reads none of the replies. */
    UNREAD_REPLIES(6, (siege, user) -> {
        String sql =
                "SELECT array_join(transform(sequence(1, 9000), x -> to_hex(sha512(to_utf8(CAST(x + n AS varchar))))), '')"
                        + " FROM UNNEST(sequence(1, 1000)) t(n)";
        Optional<String> page = siege.run(user, sql, 4);
        if (page.isPresent()) {
            String request = siege.head("GET", page.get(), user, 0) + "\r\n";
            Texts.inParallel(40, () -> siege.stall(request, " "));
        }
    }),

    /** Half of them are too deep to be parsed at all, and half just shallow enough. */
    NESTING(60, (siege, user) -> {
        int depth = ThreadLocalRandom.current().nextBoolean() ? 5000 : 490;
        siege.run(user, "SELECT " + "(".repeat(depth) + "1" + ")".repeat(depth), Integer.MAX_VALUE);
    }),

    /** A single row of these takes hours. */
    SPINNING(6, (siege, user) -> siege.run(user, Texts.SPIN, Integer.MAX_VALUE)),

    /** Only a cluster that asks for passwords looks at them. */
    GUESSING(70, (siege, _) -> siege.run(Target.signature("nobody" + System.nanoTime(), "a guess"), "USE main", 9));

    /** A query that runs for hours within one row. */
    public static final String SPIN = Texts.SPIN;

    private interface Blow {
        void strike(Siege siege, String signature) throws IOException;
    }

    private final int attackers;
    private final Blow blow;

    Attack(int attackers, Blow blow) {
        this.attackers = attackers;
        this.blow = blow;
    }

    public Siege start(Target target) {
        var siege = new Siege(target);
        siege.repeat(attackers, attacker -> blow.strike(siege, target.signature(target.user(attacker))));
        return siege;
    }

    /** The constants of an enum cannot use its own static members. */
    private static final class Texts {
        static final String LONG = "SELECT 1 --" + "x".repeat(1_900_000);
        static final String SPIN = """
                SELECT sum(reduce(a, 0e0, (s, x) -> reduce(a, s, (t, y) -> reduce(a, t, (u, z) -> u + z, u -> u), t -> t), s -> s))
                FROM (SELECT sequence(n, n + 9999) a FROM TABLE(sequence(1, 10000000)) t(n))""";

        interface Stall {
            void run() throws IOException;
        }

        static String loner(Siege siege) {
            return siege.target().signature(siege.target().user(0));
        }

        static void inParallel(int count, Stall stall) {
            try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (int each = 0; each < count; each++) {
                    threads.submit(() -> {
                        stall.run();
                        return null;
                    });
                }
            }
        }
    }
}
