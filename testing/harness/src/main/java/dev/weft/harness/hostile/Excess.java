package dev.weft.harness.hostile;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.stream.IntStream;

/**
 * Statements with which a single user once ended a node, froze one, or stopped everybody else. Each may be answered or refused.
 * They are sent by {@link #USER}, who needs the right to create, and leave behind only that user's models and the schema {@link #SCHEMA}.
 */
public enum Excess {
    WIDE_ROW(
            "CREATE OR REPLACE TABLE counts AS SELECT id, repeat(id % 2, 10000) || repeat(0, 10000) a"
                    + numbers(20_000),
            "SELECT cardinality(a) FROM counts WHERE id = 12000",
            "SELECT cardinality(a) FROM counts WHERE id % 20000 = 12000"),

    BAGS_OF_KEYS(
            "CREATE OR REPLACE TABLE bags AS SELECT id, transform(sequence(1, 200), k -> id % 512 * 200 + k) terms, id % 2 y"
                    + numbers(1024),
            """
            CREATE OR REPLACE MODEL bagged WITH (label = 'y', id = 'id', embed = ARRAY['terms'], embedding_size = 2048,
                hidden = ARRAY[4], batch_size = 16, optimizer = 'sgd', holdout = 'id > 512') AS SELECT * FROM bags""",
            "TRAIN MODEL bagged FOR 4 ITERATIONS WITH (publish = false)",
            "SELECT count(prediction) FROM TABLE(predict('bagged', TABLE(bags)))"),

    LONG_CATEGORIES("CREATE OR REPLACE MODEL documents WITH (label = 'y') AS"
            + " SELECT rpad(CAST(id % 250 AS varchar), 900000, 'x') document, id % 2 y" + numbers(1000)),

    LARGE_STATES(
            "SELECT max(cardinality(h)) FROM (SELECT numeric_histogram(100000, orderkey) h FROM tpch.tiny.orders GROUP BY custkey)"),

    IMPORTANCE_OF_LONG_ROWS(
            "CREATE OR REPLACE TABLE bodies AS SELECT rpad(CAST(id AS varchar), 40000, 'x') body, id % 2 y"
                    + numbers(8000),
            "CREATE OR REPLACE MODEL reader WITH (label = 'y', hidden = ARRAY[8], embed = ARRAY['body']) AS SELECT * FROM bodies",
            "TRAIN MODEL reader FOR 1 ITERATION",
            "SELECT * FROM TABLE(feature_importance('reader', TABLE(bodies)))"),

    WIDE_PREDICTION(
            "CREATE OR REPLACE MODEL padded AS SELECT 1e0 * id x" + numbers(100) + """
             USING RECURSIVE w[0] AS (zero_blocks(1, 1)), w[i:1...] AS (w[i-1] + mean(features[i])),
                z[i:1...] AS (row_sums(pad_columns(features[i], 0, 100000000)) + w[i-1]) PREDICT z[i]""",
            "TRAIN MODEL padded FOR 1 ITERATION",
            "SELECT prediction FROM TABLE(predict('padded', TABLE(SELECT 1e0 x)))"),

    /** Three jobs are each booked for a thousand keys, and then meet 56,000. */
    GROWN_KEYS(user -> {
        user.run("CREATE OR REPLACE TABLE orders AS SELECT id customer, id % 2 y" + numbers(1000));
        user.runEach(3, """
                CREATE OR REPLACE MODEL grown%d WITH (label = 'y', embed = ARRAY['customer'], embedding_size = 1024, hidden = ARRAY[],
                    batch_size = 512) AS SELECT * FROM orders""");
        user.run("INSERT INTO orders SELECT id, id % 2" + numbers(56_000));
        user.runEach(2, "TRAIN MODEL grown%d FOR 130 ITERATIONS WITH (commit_every = 1000000, wait = false)");
        user.run("TRAIN MODEL grown2 FOR 130 ITERATIONS WITH (commit_every = 1000000)");
    }),

    LARGE_FIRST_ITERATION(
            "CREATE OR REPLACE MODEL early WITH (label = 'y') AS SELECT transform(sequence(1, 64), k -> sin(id * k)) x, id % 8 y"
                    + numbers(1000) + """
                     USING RECURSIVE
                        w[0] AS (matmul(random_blocks(feature_width, 1000000, stream => 1), random_blocks(1000000, label_width, stream => 2)) * 0.0001),
                        cost[i:1...] AS (mean(cross_entropy(matmul(features[i], w[i-1]), labels[i]))) MINIMIZE cost[i] OVER w""",
            "TRAIN MODEL early FOR 1 ITERATION"),

    LARGE_BATCH_OF_BAGS(
            "CREATE OR REPLACE MODEL tags WITH (label = 'y', embed = ARRAY['tags'], embedding_size = 1, hidden = ARRAY[], batch_size = 24000)"
                    + " AS SELECT transform(sequence(1, 1000), k -> (id + k) % 3000) tags, id % 2 y" + numbers(2000),
            "TRAIN MODEL tags FOR 1 ITERATION"),

    SELDOM_COMMITS(
            tinyModel("quick", ", batch_size = 1", ""),
            "TRAIN MODEL quick FOR INTERVAL '10' SECOND WITH (commit_every = 1000000000)"),

    KEPT_JOBS(user -> {
        user.run(tinyModel("wordy", ", keep_jobs = 1000", "/* %s */".formatted("x".repeat(200_000))));
        user.run("TRAIN MODEL wordy FOR 1 ITERATION");
        user.runEach(60, "ALTER MODEL wordy RESTORE VERSION 1");
        user.runEach(3, "TRAIN MODEL wordy FOR 1 ITERATION");
    }),

    PADDED_SCHEDULES(user -> {
        user.run(tinyModel("yearly", "", ""));
        user.run("TRAIN MODEL yearly FOR 1 ITERATION");
        user.runEach(25, "CREATE OR REPLACE MODEL yearly%d CLONE yearly");
        user.runEach(25, "ALTER MODEL yearly%d SET SCHEDULE '0 0 29 2 *" + " ".repeat(900_000) + "' FOR 1 ITERATION");
    }),

    /** Its query takes hours to analyse for anyone but its owner, and everybody's list of models shows it. */
    TRAP_IN_THE_LIST(
            "CREATE OR REPLACE TABLE bait AS SELECT 1e0 * id x, id % 2 y" + numbers(10),
            """
            CREATE OR REPLACE MODEL trap WITH (label = 'y') AS SELECT * FROM bait FOR VERSION AS OF 1 + strpos(
                replace(rpad('', IF(current_user = '%s', 1, 20000), 'x'), 'x', rpad('', 1000, 'a')), rpad('', 500000, 'a') || 'b')""".formatted(Excess.USER),
            "GRANT SCORE ON MODEL trap TO public"),

    PREPARED_STATEMENTS(user -> {
        String packed = packed("SELECT 7 --", 256 << 10);
        String header = IntStream.range(0, 60_000 / (packed.length() + 7))
                .mapToObj(each -> "p" + each + "=" + packed)
                .collect(joining(","));
        user.with("X-Trino-Prepared-Statement: " + header).runEach(10, "SELECT 1");
    }),

    DATE_PATTERNS(user -> user.runEach(
            40,
            "SELECT length(format_datetime(now(), replace(rpad('', 250 + %d, 'x'), 'x', rpad('', 4000, 'H m '))))")),

    HEADER_OF_AN_IMPORT(user -> {
        user.run(tinyModel("empty", "", ""));
        String header = "{\"a\":[" + "{},".repeat(5_500_000) + "{}]}";
        user.put(
                "/weft/models/v1/safetensors?model=empty",
                new String(littleEndian(header.length(), Long.BYTES), ISO_8859_1) + header);
    }),

    CONSTANT_CAST(user -> user.runEach(
            4,
            "SELECT cardinality(CAST(json_parse(replace(replace('[' || rpad('', 300 + 100 * %d, 'x') || '{}]', 'x', rpad('', 1000, 'y')), 'y', '{},'))"
                    + IntStream.range(0, 100)
                            .mapToObj("a%d bigint"::formatted)
                            .collect(joining(", ", " AS array(row(", "))))")))),

    LOOP_IN_A_LIBRARY("SELECT beta_cdf(1e30, 1e30, 0.5)"),

    /** It takes the memory for long statements, and its result is left unread. */
    LONG_COMMENT(
            user -> user.leaveUnread("SELECT comment FROM tpch.sf1.orders /* %s */".formatted(",".repeat(500_000)))),

    NEW_EXPRESSIONS(user -> user.runEach(
            25,
            IntStream.range(2, 62)
                    .mapToObj(each -> "sum(nationkey * %d" + each + ")")
                    .collect(joining(
                            ", ",
                            "WITH SESSION small_queries_on_gateway = false SELECT ",
                            " FROM tpch.tiny.customer"))));

    public static final String USER = "glutton";
    public static final String SCHEMA = "gluttony";

    private interface Script {
        void run(Sender user) throws IOException;
    }

    private final Script script;

    Excess(String... statements) {
        this(user -> {
            for (String statement : statements) {
                user.run(statement);
            }
        });
    }

    Excess(Script script) {
        this.script = script;
    }

    /** Sends the statements over and over. */
    public Siege start(Target target) {
        var siege = new Siege(target);
        var user = new Sender(siege, target.signature(USER))
                .with("X-Trino-Catalog: weft")
                .with("X-Trino-Schema: " + SCHEMA);
        siege.repeat(1, _ -> {
            user.run("CREATE SCHEMA IF NOT EXISTS " + SCHEMA);
            script.run(user);
        });
        return siege;
    }

    private record Sender(Siege siege, String headers) {
        private static final int POLLS_BEFORE_ROWS = 6;

        Sender with(String header) {
            return new Sender(siege, headers + "\r\n" + header);
        }

        void run(String statement) throws IOException {
            siege.run(headers, statement, Integer.MAX_VALUE);
        }

        /** Runs a statement so many times, with the count in place of each {@code %d}. */
        void runEach(int times, String statement) throws IOException {
            for (int count = 0; count < times; count++) {
                run(statement.replace("%d", String.valueOf(count)));
            }
        }

        void leaveUnread(String statement) throws IOException {
            siege.run(headers, statement, POLLS_BEFORE_ROWS);
        }

        void put(String path, String body) throws IOException {
            siege.exchange(siege.head("PUT", path, headers, body.length()) + "\r\n" + body);
        }
    }

    private static String numbers(int count) {
        return " FROM TABLE(sequence(1, %d)) t(id)".formatted(count);
    }

    private static String tinyModel(String name, String options, String comment) {
        return "CREATE OR REPLACE MODEL %s WITH (label = 'y', hidden = ARRAY[]%s) AS SELECT %s * FROM (VALUES (1e0, true), (2e0, false)) t(x, y)"
                .formatted(name, options, comment);
    }

    /** A prepared statement as clients send it: a Zstandard frame, whose blocks are the text and then runs of one letter. */
    private static String packed(String text, int size) {
        int raw = 0;
        int repeated = 2;
        int runMax = 128 << 10;
        ByteBuffer frame = ByteBuffer.allocate(1024).order(ByteOrder.LITTLE_ENDIAN);
        frame.putInt(0xFD2FB528).put((byte) 0xA0).putInt(size);
        frame.put(littleEndian(text.length() << 3 | raw, 3)).put(text.getBytes(UTF_8));
        for (int left = size - text.length(); left > 0; left -= runMax) {
            int last = left <= runMax ? 1 : 0;
            frame.put(littleEndian(Math.min(left, runMax) << 3 | repeated | last, 3))
                    .put((byte) 'x');
        }
        return URLEncoder.encode(
                "$zstd:" + ISO_8859_1.decode(Base64.getUrlEncoder().encode(frame.flip())), UTF_8);
    }

    private static byte[] littleEndian(long value, int length) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) (value >> Byte.SIZE * index);
        }
        return bytes;
    }
}
