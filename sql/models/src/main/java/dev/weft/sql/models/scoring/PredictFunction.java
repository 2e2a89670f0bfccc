package dev.weft.sql.models.scoring;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.cluster.base.Json;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.models.input.cells.ScalarForm;
import dev.weft.sql.spi.function.LastingTypes;
import dev.weft.sql.spi.function.RowWiseHandle;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.metrics.Probabilities;
import io.trino.spi.Page;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** {@code predict(model, input, version)}: each row of the input, with its prediction. It runs where the rows are. */
public final class PredictFunction extends ScoringFunction<PredictFunction.Handle> {
    private static final ArrayType NUMBERS = new ArrayType(DOUBLE);

    public record Handle(String subject, ScoringInput input, Type predictionType, long workForARow)
            implements ScoringHandle, RowWiseHandle {}

    PredictFunction(Scorers scorers, EngineServices engine) {
        super(
                "predict",
                TableArgumentSpecification.builder().rowSemantics().passThroughColumns(),
                "Scores rows with one version of a model",
                Handle.class,
                scorers,
                engine);
    }

    @Override
    TableFunctionAnalysis analyze(Subject subject, Function<List<String>, ScoringInput> inputs) {
        Scorer scorer = scorers.of(subject);
        ScoringInput input = unlabelled(subject, inputs);
        Type predictionType = typeOfPrediction(scorer, engine);
        return analysis(
                Descriptor.descriptor(
                        List.of("prediction", "probabilities", "model_version"),
                        List.of(predictionType, NUMBERS, BIGINT)),
                new Handle(Json.write(subject), input, predictionType, scorer.workForARow()));
    }

    @Override
    PageProcessor processor(Subject subject, Handle handle) {
        return new Processor(subject, handle);
    }

    private final class Processor extends PageProcessor {
        private final Subject subject;
        private final InputColumns input;
        private final List<SourceColumn> columns;
        private final Type predictionType;
        private long rowsBefore;

        Processor(Subject subject, Handle handle) {
            super(scorers, subject, handle.input().derivation(subject.model(), engine.expressions()));
            this.subject = subject;
            input = handle.input().derived();
            columns = input.columns();
            predictionType = handle.predictionType();
        }

        @Override
        Optional<Page> add(Page page) {
            Scorer scorer = scorer();
            int rows = page.getPositionCount();
            BlockBuilder predictions = predictionType.createBlockBuilder(null, rows);
            BlockBuilder probabilities = NUMBERS.createBlockBuilder(null, rows);
            BlockBuilder passThrough = BIGINT.createFixedSizeBlockBuilder(rows);
            PredictionTarget target = scorer.target().orElse(null);
            scorer.score(scorer.encoderOf(columns), input.rows(page), (row, values) -> {
                if (target instanceof PredictionTarget.Classes classes) {
                    writeLikeliest(classes, predictionType, values, predictions);
                    writeNumbers(
                            classes.reserved().isEmpty()
                                    ? values
                                    : Arrays.copyOf(
                                            values,
                                            values.length + classes.reserved().size()),
                            probabilities);
                } else {
                    writeQuantities(values, predictions);
                    probabilities.appendNull();
                }
                BIGINT.writeLong(passThrough, rowsBefore + row);
            });
            rowsBefore += rows;
            var version = RunLengthEncodedBlock.create(BIGINT, subject.version().number(), rows);
            return Optional.of(new Page(predictions.build(), probabilities.build(), version, passThrough.build()));
        }

        @Override
        Optional<Page> finish() {
            return Optional.empty();
        }
    }

    static Type typeOfPrediction(Scorer scorer, EngineServices engine) {
        if (scorer.target().orElse(null) instanceof PredictionTarget.Classes classes) {
            Type label = engine.type(classes.type());
            // A refit or a promotion may bring a longer class.
            return label instanceof VarcharType && LastingTypes.areWanted() ? VarcharType.VARCHAR : label;
        }
        return scorer.width() == 1 ? DOUBLE : NUMBERS;
    }

    static void writeLikeliest(PredictionTarget.Classes classes, Type type, double[] probabilities, BlockBuilder out) {
        if (Probabilities.areKnown(probabilities)) {
            ScalarForm.of(type).write(type, classes.values().get(Probabilities.likeliest(probabilities)), out);
        } else {
            out.appendNull();
        }
    }

    private static void writeQuantities(double[] values, BlockBuilder out) {
        if (values.length == 1) {
            DOUBLE.writeDouble(out, values[0]);
        } else {
            writeNumbers(values, out);
        }
    }

    private static void writeNumbers(double[] values, BlockBuilder out) {
        ((ArrayBlockBuilder) out).buildEntry(elements -> {
            for (double value : values) {
                DOUBLE.writeDouble(elements, value);
            }
        });
    }
}
