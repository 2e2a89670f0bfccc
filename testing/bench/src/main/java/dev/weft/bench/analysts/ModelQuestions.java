package dev.weft.bench.analysts;

import dev.weft.bench.analysts.Question.Kind;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Reads and scorings of a model that may be in training. The client cannot know the weights, so it checks that an answer
 * has the right shape, comes from one version, no older than any seen before, and has the same bits when that version
 * is asked for by number.
 */
public final class ModelQuestions {
    private static final int SLICE_BLOCKS = 8;
    private static final int SCORED_ROWS = 20;

    private final Model read;
    private final Model scored;
    private final List<Layer> layers = new ArrayList<>();
    private final Function<String, List<List<Object>>> auditor;

    private record Layer(long number, long rows, long cols, long blockRows, long blockCols) {}

    private record Model(String name, AtomicLong newestSeen) {
        Model(String name) {
            this(name, new AtomicLong());
        }
    }

    /** @param auditor runs a query that is not part of the load */
    public ModelQuestions(Sql sql, String readModel, String scoredModel, Function<String, List<List<Object>>> auditor) {
        this.read = new Model(readModel);
        this.scored = readModel.equals(scoredModel) ? read : new Model(scoredModel);
        this.auditor = auditor;
        for (List<Object> layer : sql.rows("""
                SELECT layer, max(row_offset + "rows"), max(col_offset + cols) FROM system.placement
                WHERE model = '%s' AND family = 'weights' GROUP BY 1""".formatted(readModel))) {
            List<Object> block =
                    sql.rows("""
                    SELECT matrix_rows(block), matrix_cols(block) FROM %s.weights
                    WHERE layer = %s AND row_offset = 0 AND col_offset = 0""".formatted(readModel, layer.getFirst())).getFirst();
            layers.add(new Layer(
                    number(layer, 0), number(layer, 1), number(layer, 2), number(block, 0), number(block, 1)));
        }
    }

    public Question next(RandomGenerator random) {
        return switch (random.nextInt(4)) {
            case 0, 1 -> scoring(1 + random.nextLong(1_000_000));
            case 2 -> blocks("one block", 1, random);
            default -> blocks("layer slice", SLICE_BLOCKS, random);
        };
    }

    private Question blocks(String shape, int count, RandomGenerator random) {
        Layer layer = layers.get(random.nextInt(layers.size()));
        long row = random.nextLong(layer.rows()) / layer.blockRows() * layer.blockRows();
        long col = random.nextLong(layer.cols()) / layer.blockCols() * layer.blockCols();
        long end = Math.min(layer.cols(), col + count * layer.blockCols());
        List<Long> offsets = LongStream.iterate(col, offset -> offset < end, offset -> offset + layer.blockCols())
                .boxed()
                .toList();
        Function<String, String> sql = asOf -> """
                SELECT version, col_offset, norm(block), total(block) FROM %s.weights %s
                WHERE layer = %d AND row_offset = %d AND col_offset >= %d AND col_offset < %d ORDER BY col_offset""".formatted(read.name(), asOf, layer.number(), row, col, end);
        return audited(
                shape,
                read,
                sql.apply(""),
                version -> sql.apply("FOR VERSION AS OF " + version),
                rows -> rows.stream().map(block -> number(block, 1)).toList().equals(offsets)
                        && rows.stream().allMatch(block -> (Double) block.get(2) > 0));
    }

    Question scoring(long firstId) {
        Function<String, String> sql = version -> """
                SELECT model_version, id, prediction, probabilities FROM TABLE(predict(model => '%s', %s
                    input => TABLE(SELECT * FROM TABLE(generate_examples(rows => %d, first_id => %d))))) ORDER BY id""".formatted(scored.name(), version, SCORED_ROWS, firstId);
        List<Long> ids =
                LongStream.range(firstId, firstId + SCORED_ROWS).boxed().toList();
        return audited(
                "scoring",
                scored,
                sql.apply(""),
                version -> sql.apply("version => " + version + ","),
                rows -> rows.stream().map(row -> number(row, 1)).toList().equals(ids)
                        && rows.stream().allMatch(ModelQuestions::predictsTheLikeliest));
    }

    private Question audited(
            String shape,
            Model model,
            String sql,
            LongFunction<String> atVersion,
            Predicate<List<List<Object>>> sound) {
        long oldest = model.newestSeen().get();
        return new Question(Kind.MODEL, shape, sql, rows -> {
            if (!sound.test(rows)) {
                return false;
            }
            long version = number(rows.getFirst(), 0);
            model.newestSeen().accumulateAndGet(version, Math::max);
            try {
                return version >= oldest && rows.equals(auditor.apply(atVersion.apply(version)));
            } catch (Sql.Failure e) {
                throw new Question.Unverifiable(e);
            }
        });
    }

    private static boolean predictsTheLikeliest(List<Object> row) {
        List<Double> chances =
                ((List<?>) row.get(3)).stream().map(Double.class::cast).toList();
        return Math.abs(chances.stream().mapToDouble(chance -> chance).sum() - 1) < 1e-4
                && chances.get((int) number(row, 2)).equals(Collections.max(chances));
    }

    private static long number(List<Object> row, int column) {
        return ((Number) row.get(column)).longValue();
    }
}
