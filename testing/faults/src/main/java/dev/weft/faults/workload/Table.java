package dev.weft.faults.workload;

import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Rows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The statements about one table. Every value of a row follows from its id, so a read can tell if it has changed. */
record Table(String name) {
    Statement create() {
        return create("");
    }

    Statement createBucketed() {
        return create(" WITH (bucketed_by = ARRAY['id'], bucket_count = 4)");
    }

    private Statement create(String layout) {
        return new Statement(
                Ask.OTHER,
                name,
                "CREATE TABLE IF NOT EXISTS " + name
                        + " (id bigint, batch bigint, round bigint, label bigint, signal array(real))" + layout);
    }

    /** Rows that no rule reads, with ids of their own. */
    Statement createInBulk(int rows) {
        return new Statement(Ask.OTHER, name, """
                CREATE TABLE %s AS SELECT -id AS id, signal, label \
                FROM TABLE(generate_examples(rows => %d, inputs => 35, classes => 7, first_id => 1))""".formatted(name, rows));
    }

    Statement append(long batch, int round) {
        long first = Rows.firstId(batch);
        return new Statement(
                Ask.APPEND,
                name,
                batch,
                "INSERT INTO %s SELECT id, %d, %d, %s, %s FROM UNNEST(sequence(%d, %d)) t(id)"
                        .formatted(
                                name, batch, round, Rows.LABEL, Rows.SIGNAL, first, first + Rows.inBatch(batch) - 1));
    }

    /** The rows that {@link #append} would write, each in a file of its own. */
    Statement load(long batch, Path folder) {
        List<String> words = new ArrayList<>(List.of("load", name));
        for (int row = 0; row < Rows.inBatch(batch); row++) {
            long id = Rows.firstId(batch) + row;
            Path file = folder.resolve(row + ".csv");
            try {
                Files.writeString(
                        file,
                        "id,batch,round,label,signal\n%d,%d,0,%d,\"%s\"\n"
                                .formatted(id, batch, Rows.label(id), Rows.signal(id)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            words.add(file.toString());
        }
        return Statement.command(Ask.APPEND, name, batch, words);
    }

    Statement delete(long batch) {
        return new Statement(Ask.DELETE, name, batch, "DELETE FROM %s WHERE batch = %d".formatted(name, batch));
    }

    /** Updates the rows of one batch into those of a new one, so the rules can judge it as a deletion and a write. */
    Statement renumber(long batch, long newBatch) {
        String id = "(id + %d)".formatted(Rows.firstId(newBatch) - Rows.firstId(batch));
        return new Statement(
                Ask.APPEND,
                name,
                newBatch,
                "UPDATE %s SET id = %s, batch = %d, label = %s, signal = %s WHERE batch = %d"
                        .formatted(
                                name,
                                id,
                                newBatch,
                                Rows.LABEL.replace("id", id),
                                Rows.SIGNAL.replace("id", id),
                                batch));
    }

    Statement merges() {
        return new Statement(Ask.MERGES, name, """
                SELECT (SELECT max(version) FROM "%s$versions"), count(*), sum(if(writes > 1, row_count, 0)), max(writes) \
                FROM "%1$s$files\"""".formatted(name));
    }

    Statement optimize() {
        return new Statement(Ask.OTHER, name, "ALTER TABLE %s EXECUTE optimize".formatted(name));
    }

    Statement batchesAbove(long batch) {
        return new Statement(Ask.BATCHES, name, batch, countBatches(name, batch));
    }

    Statement batchesAt(long millis) {
        String past =
                "%s FOR TIMESTAMP AS OF from_iso8601_timestamp('%s')".formatted(name, Instant.ofEpochMilli(millis));
        return new Statement(Ask.PAST, name, millis, countBatches(past, 0));
    }

    private static String countBatches(String relation, long above) {
        return """
                SELECT batch, count(*), count(DISTINCT id), count_if(label = %s AND signal = %s) \
                FROM %s WHERE batch = 0 OR batch > %d GROUP BY batch""".formatted(Rows.LABEL, Rows.SIGNAL, relation, above);
    }

    /**
     * Has the answer of {@link #batchesAbove}, unless a side of the join loses or repeats a row, or sees another moment. The
     * client does the counting, because the planner has no estimate for these groups and would spread the join over the workers.
     */
    Statement joinedBatchesAbove(long batch) {
        String sql = """
                SELECT coalesce(a.batch, b.batch), id, label = %s AND intact \
                FROM (SELECT id, batch, label FROM %s WHERE batch = 0 OR batch > %d) a \
                FULL JOIN (SELECT id, batch, signal = %s AS intact FROM %2$s WHERE batch = 0 OR batch > %3$d) b USING (id)""".formatted(Rows.LABEL, name, batch, Rows.SIGNAL);
        return new Statement(
                Ask.BATCHES,
                name,
                batch,
                sql,
                gateway -> gateway.query(sql).stream().collect(Collectors.groupingBy(List::getFirst)).values().stream()
                        .map(Table::countBatch)
                        .toList());
    }

    private static List<String> countBatch(List<List<String>> rows) {
        long ids = rows.stream().map(row -> row.get(1)).distinct().count();
        long intact =
                rows.stream().filter(row -> Boolean.parseBoolean(row.get(2))).count();
        return List.of(
                rows.getFirst().getFirst(), String.valueOf(rows.size()), String.valueOf(ids), String.valueOf(intact));
    }

    Statement lookup(long id) {
        return new Statement(Ask.LOOKUP, name, id, "SELECT id, label FROM %s WHERE id = %d".formatted(name, id));
    }

    Statement undrop() {
        return new Statement(Ask.UNDROP, name, "UNDROP TABLE " + name);
    }

    Statement drop() {
        return new Statement(Ask.DROP, name, "DROP TABLE IF EXISTS " + name);
    }
}
