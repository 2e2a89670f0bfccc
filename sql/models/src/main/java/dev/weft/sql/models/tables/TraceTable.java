package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.TraceEvent;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.RowSource;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.protocol.NodeTrace;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** {@code system.trace}: the latest operations of each node's latest run. */
final class TraceTable {
    static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("job_id", BIGINT),
            new ColumnMetadata("node", VARCHAR),
            new ColumnMetadata("thread", BIGINT),
            new ColumnMetadata("activity", VARCHAR),
            new ColumnMetadata("iteration", BIGINT),
            new ColumnMetadata("first_row", BIGINT),
            new ColumnMetadata("deferred", BOOLEAN),
            new ColumnMetadata("start_micros", BIGINT),
            new ColumnMetadata("micros", BIGINT),
            new ColumnMetadata("peer", VARCHAR),
            new ColumnMetadata("transfer", BIGINT),
            new ColumnMetadata("bytes", BIGINT));

    private static final long ROWS_PER_NODE_GUESS = 20_000;
    private static final int ROWS_PER_PAGE = 4096;

    private TraceTable() {}

    /**
     * A large cluster's trace has millions of rows, so each node serves its own.
     *
     * @param nodes asked for each scan, since the statements of a transaction share the table
     */
    static ProvidedTable of(Supplier<List<Member>> nodes) {
        long rows = ROWS_PER_NODE_GUESS * nodes.get().size();
        return new ProvidedTable.Distributed(
                COLUMNS,
                rows,
                rows * COLUMNS.size() * Long.BYTES,
                _ -> nodes.get().stream()
                        .map(node -> WorkUnit.near(
                                List.of(node.id()), Json.write(new Peer.Named(node.id(), node.address()))))
                        .toList());
    }

    static ConnectorPageSource read(TrainingService trainingService, String payload, List<ColumnMetadata> columns) {
        Peer.Named node = Json.read(payload, Peer.Named.class);
        NodeTrace trace = trainingService.trace(node);
        Iterator<RowSource.Row> rows = trace.events().stream()
                .<RowSource.Row>map(event -> column -> switch (column) {
                    case "job_id" -> trace.job();
                    case "node" -> node.address().toString();
                    case "thread" -> event.thread();
                    case "activity" -> event.activity().name().toLowerCase(Locale.ROOT);
                    case "iteration" -> event.iteration();
                    case "first_row" -> event.row();
                    case "deferred" -> event.deferred();
                    case "start_micros" -> event.startMicros();
                    case "micros" -> event.micros();
                    case "peer" ->
                        event.hop().map(hop -> trace.nodes().get(hop.peer())).orElse(null);
                    case "transfer" -> event.hop().map(TraceEvent.Hop::transfer).orElse(null);
                    case "bytes" -> event.hop().map(TraceEvent.Hop::bytes).orElse(null);
                    default -> throw new IllegalArgumentException("no column " + column);
                })
                .iterator();
        return new RowSource(columns, rows, ROWS_PER_PAGE);
    }
}
