package dev.weft.sql.models.input;

import static io.trino.spi.StandardErrorCode.PERMISSION_DENIED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.type.BigintType.BIGINT;
import static java.util.Objects.requireNonNull;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.models.input.cells.InputColumns;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.query.PageCodec;
import dev.weft.sql.spi.statement.LongWait;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.store.FileRef;
import dev.weft.store.Store;
import dev.weft.training.input.scan.SourceScan;
import dev.weft.training.input.scan.SourceScanner;
import dev.weft.training.input.scan.StageLane;
import dev.weft.training.input.scan.StageSlot;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.ReturnTypeSpecification.DescribedTable;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.function.table.TableFunctionSplitProcessor;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes and reads the copies of a source's {@link dev.weft.training.input.scan.SourceStages}. Only the optimizer puts it into a plan. */
public final class StageFunction extends TableFunction<StageFunction.Handle> {
    private static final String NAME = "feed_stage";

    public sealed interface Handle extends ConnectorTableFunctionHandle {}

    /**
     * @param scan as JSON
     * @param types of the branch's own columns, which {@link dev.weft.sql.spi.query.Staging.Write} says what follows
     * @param countsIds whether an id or a link's key that many of its rows share could make as many rows of one id in the source
     * @param buckets is 1 unless there is a key to partition by
     * @param firstNote the slot for the first link's keys
     */
    public record Write(
            String scan,
            List<Type> types,
            Optional<InputColumns> choosing,
            boolean countsIds,
            int buckets,
            int firstNote,
            int links)
            implements Handle {}

    /** The gateway finds the files by the scan's id, since a handle goes to every node. */
    public record Read(String scan, int stage, int bucket) implements Handle {}

    private final String nodeId;
    private final Store store;
    private final SourceScanner scanner;
    private final Function<String, Optional<ScanStep>> running;
    private volatile @Nullable PageCodec pages;

    StageFunction(String nodeId, Store store, SourceScanner scanner, Function<String, Optional<ScanStep>> running) {
        super(
                NAME,
                Handle.class,
                List.of(),
                new DescribedTable(Descriptor.descriptor(List.of("rows"), List.of(BIGINT))),
                "Sets rows aside for a source's joins; for internal use");
        this.nodeId = nodeId;
        this.store = store;
        this.scanner = scanner;
        this.running = running;
    }

    void connect(PageCodec codec) {
        pages = codec;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        throw new TrinoException(PERMISSION_DENIED, NAME + " is for the database's own use");
    }

    @Override
    protected List<WorkUnit> parts(StatementScope scope, Handle handle) {
        var read = (Read) handle;
        return running.apply(read.scan()).orElseThrow().staged().get(read.stage()).stream()
                .map(file -> WorkUnit.near(
                        store.holders(file).stream().map(Member::id).toList(), Json.write(file)))
                .toList();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        PageCodec codec = requireNonNull(pages);
        return switch (handle) {
            case Write write -> {
                SourceScan scan = Json.read(write.scan(), SourceScan.class);
                yield Processors.streaming(() -> UserErrors.reported(
                        () -> new StageWriter(write, scan.task(), open(scan), codec.newWriter(), nodeId)));
            }
            case Read read ->
                Processors.ofParts(
                        part -> new Reader(Json.read(part.payload(), FileRef.class), read.bucket(), codec.newReader()));
        };
    }

    /** All nodes fetch a stage's filter at once, and lookups must get their turns meanwhile. */
    private StageLane open(SourceScan scan) {
        if (scan.task() instanceof SourceScan.Stage stage && stage.keys().isPresent()) {
            LongWait.announce();
        }
        return scanner.openStage(scan);
    }

    private final class Reader implements TableFunctionSplitProcessor {
        private final StageSlot chunks;
        private final Function<Slice, Page> decoder;

        Reader(FileRef file, int bucket, Function<Slice, Page> decoder) {
            chunks = new StageSlot(store, file, bucket);
            this.decoder = decoder;
        }

        @Override
        public TableFunctionProcessorState process() {
            return chunks.nextChunk()
                    .<TableFunctionProcessorState>map(chunk -> produced(decoder.apply(Slices.wrappedHeapBuffer(chunk))))
                    .orElse(FINISHED);
        }
    }
}
