package dev.weft.sql.models.scoring;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Doubles;
import dev.weft.cluster.base.Json;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.RowWiseHandle;
import dev.weft.training.encoding.PredictionTarget;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorer;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.explain.Explainer;
import io.trino.spi.Page;
import io.trino.spi.PageBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.type.MapType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** {@code explain_prediction(model, input, version, tag)}: each row of the input, with what each feature adds to its prediction. */
public final class ExplainFunction extends ScoringFunction<ExplainFunction.Handle> {
    private static final List<String> NAMES =
            List.of("prediction", "score", "baseline", "contributions", "model_version");
    private static final MapType BY_COLUMN = new MapType(VARCHAR, DOUBLE, new TypeOperators());

    public record Handle(String subject, ScoringInput input, Type predictionType, long workForARow)
            implements ScoringHandle, RowWiseHandle {}

    ExplainFunction(Scorers scorers, EngineServices engine) {
        super(
                "explain_prediction",
                TableArgumentSpecification.builder().rowSemantics().passThroughColumns(),
                "Tells what each feature adds to a row's prediction",
                Handle.class,
                scorers,
                engine);
    }

    private static List<Type> typesWith(Type prediction) {
        return List.of(prediction, DOUBLE, DOUBLE, BY_COLUMN, BIGINT);
    }

    @Override
    TableFunctionAnalysis analyze(Subject subject, Function<List<String>, ScoringInput> inputs) {
        Scorer scorer = scorers.of(subject);
        if (scorer.width() > 1 && scorer.target().isEmpty()) {
            throw ModelException.invalid(
                    "Model '%s' cannot be explained: its PREDICT is neither one number nor the classes of its label",
                    subject.model().name());
        }
        ScoringInput input = unlabelled(subject, inputs);
        Type predictionType = PredictFunction.typeOfPrediction(scorer, engine);
        long work = scorer.workForARow() * Explainer.scoringsForARow(scorer.encoding());
        return analysis(
                Descriptor.descriptor(NAMES, typesWith(predictionType)),
                new Handle(Json.write(subject), input, predictionType, work));
    }

    @Override
    PageProcessor processor(Subject subject, Handle handle) {
        return new Processor(subject, handle);
    }

    private final class Processor extends PageProcessor {
        private final long version;
        private final InputColumns input;
        private final Type predictionType;
        private final Supplier<Explainer> explainer;
        private final Supplier<Integer> scorings =
                Suppliers.memoize(() -> Explainer.scoringsForARow(scorer().encoding()));
        private long rowsBefore;

        Processor(Subject subject, Handle handle) {
            super(scorers, subject, derivation(subject, handle.input(), Step.WHOLE));
            version = subject.version().number();
            input = handle.input().derived();
            predictionType = handle.predictionType();
            explainer = Suppliers.memoize(() -> new Explainer(scorer(), input.columns()));
        }

        @Override
        int scoringsForARow() {
            return scorings.get();
        }

        @Override
        Optional<Page> add(Page page) {
            // A last column says which row of the input goes with each.
            var out = new PageBuilder(Stream.concat(typesWith(predictionType).stream(), Stream.of(BIGINT))
                    .toList());
            explainer.get().explain(input.rows(page), explanation -> write(explanation, out));
            return Optional.of(out.build());
        }

        private void write(Explainer.Explanation explanation, PageBuilder out) {
            out.declarePosition();
            if (scorer().target().orElse(null) instanceof PredictionTarget.Classes classes) {
                PredictFunction.writeLikeliest(
                        classes, predictionType, Doubles.toArray(explanation.prediction()), out.getBlockBuilder(0));
            } else {
                DOUBLE.writeDouble(out.getBlockBuilder(0), explanation.score());
            }
            DOUBLE.writeDouble(out.getBlockBuilder(1), explanation.score());
            DOUBLE.writeDouble(out.getBlockBuilder(2), explanation.baseline());
            ((MapBlockBuilder) out.getBlockBuilder(3)).buildEntry((names, parts) -> {
                input.names().forEach(name -> VARCHAR.writeString(names, name));
                explanation.contributions().forEach(part -> DOUBLE.writeDouble(parts, part));
            });
            BIGINT.writeLong(out.getBlockBuilder(4), version);
            BIGINT.writeLong(out.getBlockBuilder(5), rowsBefore++);
        }

        @Override
        Optional<Page> finish() {
            return Optional.empty();
        }
    }
}
