package dev.weft.sql.models.scoring;

import static io.trino.spi.function.table.ReturnTypeSpecification.GenericTable.GENERIC_TABLE;
import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInput;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.usedInputAndProduced;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.language.Operator;
import dev.weft.language.Program;
import dev.weft.language.Slot;
import dev.weft.language.network.StandardNetwork;
import dev.weft.sql.models.input.BackgroundWork;
import dev.weft.sql.models.input.ModelArgument;
import dev.weft.sql.models.input.UserErrors;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.CpuAccount;
import dev.weft.tensor.Matrix;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.ColumnSpelling;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.Feature;
import dev.weft.training.encoding.FeatureEncoder;
import dev.weft.training.encoding.KeyEncoder;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.scoring.Scorers;
import dev.weft.training.scoring.Scorers.Subject;
import dev.weft.training.scoring.VersionVectors;
import io.trino.spi.Page;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionDataProcessor;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.type.ArrayType;
import java.lang.foreign.Arena;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * {@code embeddings(model, feature, input)}: each row of the input, with the vector that a version of the model has for the
 * row's value of an embedded column. Vectors are weights, so it takes the right to read the model.
 */
public final class EmbeddingsFunction extends TableFunction<EmbeddingsFunction.Handle> {
    private static final String FEATURE = "FEATURE";
    private static final String INPUT = "INPUT";
    private static final ArrayType VECTOR = new ArrayType(REAL);

    /** The most floats in one page of the result. */
    private static final int SLICE_ELEMENTS = 1 << 17;

    /** After so many rows, a query's further work keeps to the node's quota. */
    private static final int BRIEF_ROWS = 8192;

    /** @param request as JSON */
    public record Handle(String request, InputColumns input) implements ConnectorTableFunctionHandle {}

    record Request(Subject subject, Feature.Embedded feature, Slot slot, int width) {}

    private final Scorers scorers;

    EmbeddingsFunction(Scorers scorers) {
        super(
                "embeddings",
                Handle.class,
                ScoringFunction.withVersion(
                        ModelArgument.SPECIFICATION,
                        Arguments.required(FEATURE, VARCHAR),
                        TableArgumentSpecification.builder()
                                .name(INPUT)
                                .rowSemantics()
                                .passThroughColumns()
                                .build()),
                GENERIC_TABLE,
                "Adds the vectors that a model has learned for a column's values");
        this.scorers = scorers;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        return UserErrors.reported(() -> {
            Subject subject =
                    ScoringFunction.subjectOf(transaction, arguments, accessControl, StandardNetwork.EMBEDDINGS);
            Feature.Embedded feature =
                    featureOf(subject, Arguments.text(arguments, FEATURE).orElse(""));
            Operator.Lookup lookup = lookupOf(subject.model(), feature);
            InputColumns input = InputColumns.select((TableArgument) arguments.get(INPUT), List.of(feature.column()));
            FeatureEncoder.checkKind(feature, input.columns().getFirst());
            return TableFunctionAnalysis.builder()
                    .returnedType(Descriptor.descriptor(List.of("embedding"), List.of(VECTOR)))
                    .requiredColumns(INPUT, input.positions())
                    .handle(new Handle(
                            Json.write(new Request(
                                    subject,
                                    feature,
                                    lookup.slot(),
                                    lookup.shape().cols())),
                            input))
                    .build();
        });
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        Request request = Json.read(handle.request(), Request.class);
        return Processors.streaming(() -> new Processor(request, handle.input()));
    }

    private Feature.Embedded featureOf(Subject subject, String column) {
        List<Feature.Embedded> embedded = scorers.encodingOf(subject).embedded();
        return embedded.stream()
                .filter(feature -> ColumnSpelling.matching(column).test(feature.column()))
                .sorted(Comparator.comparing(feature -> !ColumnSpelling.same(column, feature.column())))
                .findFirst()
                .orElseThrow(() -> ModelException.invalid(
                        "Model '%s' does not embed a column '%s'; it embeds %s",
                        subject.model().name(),
                        column,
                        embedded.isEmpty()
                                ? "none"
                                : embedded.stream().map(Feature::column).collect(Collectors.joining(", "))));
    }

    /** Finds the lookup of an embedded column. If the program looks it up in several tables, the first counts. */
    private static Operator.Lookup lookupOf(Model model, Feature.Embedded feature) {
        Program program = model.program();
        return Stream.concat(
                        Stream.of(program.step(program.steadyFrom())),
                        program.scoring(program.steadyFrom(), 1).stream())
                .flatMap(step -> step.operators().stream())
                .flatMap(operator -> operator instanceof Operator.Lookup lookup && lookup.input() == feature.input()
                        ? Stream.of(lookup)
                        : Stream.empty())
                .findFirst()
                .orElseThrow(() -> ModelException.invalid(
                        "The program of model '%s' never looks up column '%s'", model.name(), feature.column()));
    }

    private final class Processor implements TableFunctionDataProcessor, AutoCloseable {
        private final Request request;
        private final InputColumns input;
        private VersionVectors vectors;
        private BackgroundWork<Page> work;
        private long rowsDone;
        private int rowsDoneOfPage;

        Processor(Request request, InputColumns input) {
            this.request = request;
            this.input = input;
        }

        @Override
        public TableFunctionProcessorState process(List<Optional<Page>> pages) {
            if (pages == null) {
                return FINISHED;
            }
            Page page = pages.getFirst().orElse(null);
            if (page == null || page.getPositionCount() == 0) {
                return usedInput();
            }
            if (work == null) {
                Page slice = page.getRegion(
                        rowsDoneOfPage,
                        Math.clamp(SLICE_ELEMENTS / request.width(), 1, page.getPositionCount() - rowsDoneOfPage));
                work = rowsDone < BRIEF_ROWS
                        ? new BackgroundWork<>(scorers.threads(), CpuAccount.current(), () -> embed(slice))
                        : new BackgroundWork<>(scorers.pacedThreads(), _ -> {}, () -> embed(slice));
            }
            if (!work.isDone()) {
                return work.blocked();
            }
            Page result = work.result();
            work = null;
            rowsDone += result.getPositionCount();
            rowsDoneOfPage = (rowsDoneOfPage + result.getPositionCount()) % page.getPositionCount();
            return rowsDoneOfPage == 0 ? usedInputAndProduced(result) : produced(result);
        }

        /** Embeds the first rows of a slice, which are all of them unless their bags are large. */
        private Page embed(Page slice) {
            vectors = vectors == null ? scorers.vectorsOf(request.subject()) : vectors;
            Cells cells = input.rows(slice).column(0);
            List<Cells> bags =
                    request.feature().bag() ? List.of(request.feature().view(cells)) : List.of();
            int rows = KeyEncoder.rowsToEncodeAtOnce(
                    bags, IntStream.range(0, slice.getPositionCount()).toArray());
            int[] taken = IntStream.range(0, rows).toArray();
            BlockBuilder embeddings = VECTOR.createBlockBuilder(null, rows);
            BlockBuilder passThrough = BIGINT.createFixedSizeBlockBuilder(rows);
            try (var _ = EncodingMemory.reserve(KeyEncoder.heapBytes(bags, taken));
                    Arena arena = Arena.ofConfined()) {
                Matrix found = Matrix.allocate(arena, rows, request.width());
                vectors.lookUp(request.slot(), new KeyEncoder(request.feature()).encode(cells, taken, rows), found);
                for (int row = 0; row < rows; row++) {
                    if (cells.isNull(row)) {
                        embeddings.appendNull();
                    } else {
                        write(found, row, (ArrayBlockBuilder) embeddings);
                    }
                    BIGINT.writeLong(passThrough, rowsDone + row);
                }
            }
            return new Page(embeddings.build(), passThrough.build());
        }

        @Override
        public void close() {
            if (work != null) {
                work.close();
            }
        }
    }

    private static void write(Matrix vectors, int row, ArrayBlockBuilder out) {
        out.buildEntry(elements -> {
            for (int col = 0; col < vectors.cols(); col++) {
                REAL.writeFloat(elements, vectors.get(row, col));
            }
        });
    }
}
