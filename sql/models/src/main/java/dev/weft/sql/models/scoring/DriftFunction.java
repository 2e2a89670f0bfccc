package dev.weft.sql.models.scoring;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.base.Suppliers;
import dev.weft.cluster.base.Json;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.TwoStepHandle;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.drift.Drift;
import dev.weft.training.encoding.drift.DriftMeter;
import dev.weft.training.encoding.drift.DriftSums;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import io.trino.spi.Page;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** {@code drift(model, input, version, tag)}: a row for each feature, which compares the input with the rows that the model was fitted to. */
public final class DriftFunction extends ScoringFunction<DriftFunction.Handle> {
    private static final List<String> NAMES = List.of("column_name", "drift", "drifted", "row_count", "model_version");
    private static final List<Type> TYPES = List.of(VARCHAR, DOUBLE, BOOLEAN, BIGINT, BIGINT);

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

    DriftFunction(Scorers scorers, EngineServices engine) {
        super(
                "drift",
                TableArgumentSpecification.builder().keepWhenEmpty(),
                "Compares rows with those that a model was fitted to, feature by feature",
                Handle.class,
                scorers,
                engine);
    }

    @Override
    TableFunctionAnalysis analyze(Subject subject, Function<List<String>, ScoringInput> inputs) {
        ScoringInput input = unlabelled(subject, inputs);
        return analysis(Descriptor.descriptor(NAMES, TYPES), new Handle(Json.write(subject), input, Step.WHOLE));
    }

    /** The drift of a few chosen rows tells the source's exact counts. */
    @Override
    String use() {
        return TableGuard.DRIFT;
    }

    @Override
    PageProcessor processor(Subject subject, Handle handle) {
        return new Processor(subject, handle);
    }

    private final class Processor extends PageProcessor {
        private final long version;
        private final InputColumns input;
        private final Step step;
        private final Supplier<DriftMeter> meter;
        private DriftSums partials = DriftSums.NONE;

        Processor(Subject subject, Handle handle) {
            super(scorers, subject, derivation(subject, handle.input(), handle.step()));
            version = subject.version().number();
            input = handle.input().derived();
            step = handle.step();
            meter = Suppliers.memoize(
                    () -> new DriftMeter(scorer().encoding(), input.columns(), /* readsVectors= */ true));
        }

        @Override
        Optional<Page> add(Page page) {
            if (step == Step.FINAL) {
                partials = partialResults(page)
                        .map(bytes -> Json.read(bytes, DriftSums.class))
                        .reduce(DriftSums.NONE, DriftSums::plus)
                        .plus(partials);
            } else {
                var rows = input.rows(page);
                try (var _ = EncodingMemory.reserve(EncodingMemory.ofLongest(rows.columns(), rows.size()))) {
                    meter.get().add(rows);
                }
            }
            return Optional.empty();
        }

        @Override
        Optional<Page> finish() {
            DriftSums sums = partials.plus(meter.get().finish());
            if (step == Step.PARTIAL) {
                return Optional.of(partialResult(Json.toBytes(sums)));
            }
            List<List<Object>> rows = DriftMeter.findings(scorer().encoding(), sums).stream()
                    .map(finding -> Arrays.<Object>asList(
                            finding.column(),
                            finding.drift().map(Drift::size).orElse(null),
                            finding.drift().map(Drift::alarming).orElse(null),
                            sums.rows(),
                            version))
                    .toList();
            return Optional.of(ResultRows.toPage(TYPES, rows));
        }
    }
}
