package dev.weft.sql.models.scoring;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.base.Suppliers;
import dev.weft.cluster.base.Json;
import dev.weft.language.Step;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.HoldsMemory;
import dev.weft.sql.spi.function.TwoStepHandle;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.metrics.PermutationImportance;
import io.trino.spi.Page;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** {@code feature_importance(model, input, version, tag)}: a row for each feature, from a sample of the labelled input. */
public final class ImportanceFunction extends ScoringFunction<ImportanceFunction.Handle> {
    private static final List<String> NAMES =
            List.of("column_name", "importance", "loss", "row_count", "model_version");
    private static final List<Type> TYPES = List.of(VARCHAR, DOUBLE, DOUBLE, BIGINT, BIGINT);

    public record Handle(String subject, ScoringInput input, Step step) implements ScoringHandle, TwoStepHandle {
        @Override
        public Handle partialStep() {
            return new Handle(subject, input, Step.PARTIAL);
        }

        @Override
        public Handle finalStep() {
            return new Handle(subject, input, Step.FINAL);
        }
    }

    ImportanceFunction(Scorers scorers, EngineServices engine) {
        super(
                "feature_importance",
                TableArgumentSpecification.builder().keepWhenEmpty(),
                "Measures by how much a model's loss rises when each feature is shuffled",
                Handle.class,
                scorers,
                engine);
    }

    @Override
    TableFunctionAnalysis analyze(Subject subject, Function<List<String>, ScoringInput> inputs) {
        ScoringInput input = labelled(subject, inputs);
        return analysis(Descriptor.descriptor(NAMES, TYPES), new Handle(Json.write(subject), input, Step.WHOLE));
    }

    @Override
    PageProcessor processor(Subject subject, Handle handle) {
        return new Processor(subject, handle);
    }

    private final class Processor extends PageProcessor implements HoldsMemory {
        /** To be scored, the sample is copied and then read into objects. */
        private static final int SCORED_SAMPLE_FACTOR = 4;

        private final long version;
        private final InputColumns input;
        private final Step step;
        private final Supplier<PermutationImportance> importance;
        private volatile long sampleBytes;

        Processor(Subject subject, Handle handle) {
            super(scorers, subject, derivation(subject, handle.input(), handle.step()));
            version = subject.version().number();
            input = handle.input().derived();
            step = handle.step();
            importance = Suppliers.memoize(() -> new PermutationImportance(
                    scorer().encoding(), subject.model().options().quantile(), input.columns()));
        }

        @Override
        Optional<Page> add(Page page) {
            if (step == Step.FINAL) {
                partialResults(page).forEach(importance.get()::add);
            } else {
                importance.get().add(input.rows(page));
            }
            sampleBytes = importance.get().sampleBytes();
            return Optional.empty();
        }

        @Override
        public long retainedBytes() {
            return step == Step.PARTIAL ? sampleBytes : SCORED_SAMPLE_FACTOR * sampleBytes;
        }

        @Override
        long rowsToFinish() {
            return step == Step.PARTIAL ? 0 : importance.get().rowsToScore();
        }

        @Override
        Optional<Page> finish() {
            if (step == Step.PARTIAL) {
                return Optional.of(partialResult(importance.get().toBytes()));
            }
            var encoder = scorer().encoderOf(input.columns());
            List<List<Object>> rows =
                    importance
                            .get()
                            .results((page, predictions) -> scorer().score(encoder, page, predictions::accept))
                            .stream()
                            .map(result -> List.<Object>of(
                                    result.column(), result.increase(), result.loss(), result.rows(), version))
                            .toList();
            return rows.isEmpty() ? Optional.empty() : Optional.of(ResultRows.toPage(TYPES, rows));
        }
    }
}
