package dev.weft.faults.workload;

import static dev.weft.faults.client.Crew.THINKING;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import dev.weft.faults.record.Parts;
import dev.weft.faults.record.Parts.Mistake;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Again and again, writes a table with mistakes, has three clients put different rows of it right at once, and trains on it. Each model
 * must equal one whose table never had a mistake. The label is rare, so the rows are drawn by class, and a slow column lets faults
 * strike the scan.
 */
final class Corrections {
    private static final int CORRECTORS = 3;

    /** The job sees its rare rows twice before this, so it has both thinned batches and equal ones. */
    private static final int TARGET = 60;

    private static final String RARE = "id * id % 1009 < 30";
    private static final String ROWS =
            "(SELECT id, id %% %d AS part FROM UNNEST(sequence(0, %d)) a(i), UNNEST(sequence(i * %1$d, i * %1$d + %1$d - 1)) b(id))"
                    .formatted(Parts.ALL, Parts.ROWS_IN_EACH - 1);

    private final Crew crew;
    private final String prefix;
    private final long seed;
    private final AtomicInteger round = new AtomicInteger();

    Corrections(Crew crew, String prefix, long seed) {
        this.crew = crew;
        this.prefix = prefix;
        this.seed = seed;
    }

    void runWithoutFaults() {
        Client client = crew.client(Call.REFERENCE);
        client.demand(create(RARE, "NOT " + has(Mistake.SPURIOUS)));
        train(client);
    }

    void start() {
        Client client = crew.client("retrainer");
        crew.repeat(THINKING, () -> crew.redefine(() -> correctAndTrain(client)));
        Client analyst = crew.client("parts-analyst");
        crew.repeat(THINKING, () -> analyst.send(parts()));
    }

    private void correctAndTrain(Client client) {
        round.incrementAndGet();
        client.insist(create(
                "(%s) <> (part < %d)".formatted(RARE, Parts.MISTAKEN),
                "NOT (%s AND id / %d %% 2 = 0)".formatted(has(Mistake.INCOMPLETE), Parts.ALL)));
        IntStream.range(0, CORRECTORS)
                .mapToObj(number -> crew.spawn("corrector", () -> correctShare(number)))
                .toList()
                .forEach(Crew::join);
        client.insist(parts());
        train(client);
    }

    /** The shares are such that a DELETE, an UPDATE and a MERGE meet. Each is safe to repeat. */
    private void correctShare(int number) {
        Client corrector = crew.client("corrector-" + number);
        for (int turn = 0; turn < Parts.MISTAKEN / CORRECTORS; turn++) {
            corrector.insist(correct(turn * CORRECTORS + (number + turn) % CORRECTORS));
        }
    }

    private void train(Client client) {
        String model = table() + "_model";
        String train = "TRAIN MODEL %s TO VERSION %d WITH (commit_every = 10)".formatted(model, TARGET);
        client.insist(new Statement(Ask.OTHER, model, """
                CREATE MODEL IF NOT EXISTS %s WITH (label = 'rare', id = 'id', hidden = ARRAY[16], batch_size = 128, seed = %d) \
                AS SELECT id, id * id %% 1009 + 0e0 AS x, reduce(sequence(1, 300), id + 0e0, (s, k) -> sin(s + id), s -> s) AS y, rare \
                FROM %s""".formatted(model, seed, table())));
        if (round.get() == 0) {
            client.demand(new Statement(Ask.OTHER, model, "EXPLAIN " + train));
        }
        client.insist(new Statement(Ask.RETRAIN, model, train));
        client.insist(new Statement(Ask.RETRAINED, model, """
                SELECT (SELECT fingerprint FROM %s.versions WHERE version = %d), max(error) \
                FROM system.jobs WHERE model = '%1$s'""".formatted(model, TARGET)));
        client.insist(new Statement(Ask.DROP, model, "DROP MODEL IF EXISTS " + model));
        client.insist(new Table(table()).drop());
    }

    private String table() {
        return prefix + round.get();
    }

    private static String has(Mistake mistake) {
        return IntStream.range(0, Parts.MISTAKEN)
                .filter(part -> Mistake.in(part) == mistake)
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(", ", "(part IN (", "))"));
    }

    private Statement create(String label, String filter) {
        return new Statement(
                Ask.OTHER,
                table(),
                "CREATE TABLE IF NOT EXISTS %s AS SELECT id, part, %s AS rare FROM %s WHERE %s"
                        .formatted(table(), label, ROWS, filter));
    }

    private Statement correct(int part) {
        String sql = switch (Mistake.in(part)) {
            case SPURIOUS -> "DELETE FROM %s WHERE part = %d".formatted(table(), part);
            case MISLABELLED -> "UPDATE %s SET rare = %s WHERE part = %d".formatted(table(), RARE, part);
            case INCOMPLETE -> """
                    MERGE INTO %s t USING (SELECT id, part, %s AS rare FROM %s WHERE part = %d) s ON t.part = s.part AND t.id = s.id \
                    WHEN MATCHED THEN UPDATE SET rare = s.rare WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.part, s.rare)""".formatted(table(), RARE, ROWS, part);
        };
        return new Statement(Ask.CORRECT, table(), part, sql);
    }

    private Statement parts() {
        String table = table();
        return new Statement(
                Ask.PARTS,
                table,
                "SELECT part, count(*), count(DISTINCT id), count_if(rare = (%s)) FROM %s WHERE part < %d GROUP BY part"
                        .formatted(RARE, table, Parts.MISTAKEN));
    }
}
