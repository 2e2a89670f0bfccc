package dev.weft.sql.tables.audit;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.TimestampWithTimeZoneType.TIMESTAMP_TZ_MILLIS;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.statement.WorkUnit;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.RowSource;
import dev.weft.sql.spi.table.SystemTables;
import io.airlift.slice.Slices;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.TupleDomain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** {@code system.audit}, read from the files of the statement's gateway. Only administrators have a right to it. */
public final class AuditTable implements SystemTables {
    public static final SchemaTableName NAME = new SchemaTableName(SCHEMA, "audit");

    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("recorded_at", TIMESTAMP_TZ_MILLIS),
            new ColumnMetadata("event", VARCHAR),
            new ColumnMetadata("user", VARCHAR),
            new ColumnMetadata("address", VARCHAR),
            new ColumnMetadata("gateway", VARCHAR),
            new ColumnMetadata("query_id", VARCHAR),
            new ColumnMetadata("statement", VARCHAR),
            new ColumnMetadata("outcome", VARCHAR),
            new ColumnMetadata("detail", VARCHAR),
            new ColumnMetadata("skipped", BIGINT));
    private static final int ROWS_PER_PAGE = 256;
    private static final int USUAL_LINE_BYTES = 300;

    private final AuditFolder folder;
    private final Runnable bringUpToDate;

    AuditTable(AuditFolder folder, Runnable bringUpToDate) {
        this.folder = folder;
        this.bringUpToDate = bringUpToDate;
    }

    @Override
    public String name() {
        return NAME.getTableName();
    }

    @Override
    public Map<String, Function<StatementScope, ProvidedTable>> byName() {
        return Map.of(name(), _ -> table());
    }

    private ProvidedTable table() {
        long bytes = folder.list().stream().mapToLong(AuditFile::bytes).sum();
        return new ProvidedTable.Distributed(COLUMNS, 1 + bytes / USUAL_LINE_BYTES, bytes, this::parts);
    }

    private List<WorkUnit> parts(TupleDomain<String> predicate) {
        bringUpToDate.run();
        Domain events = predicate.getDomains().orElse(Map.of()).getOrDefault("event", Domain.all(VARCHAR));
        List<AuditStream> wanted = Stream.of(AuditStream.values())
                .filter(stream -> events.includesNullableValue(Slices.utf8Slice(stream.event)))
                .toList();
        return folder.list().stream()
                .filter(file -> wanted.stream().anyMatch(file::belongsTo))
                .map(file -> WorkUnit.onGateway(file.name()))
                .toList();
    }

    @Override
    public ConnectorPageSource read(String file, List<ColumnMetadata> columns, TupleDomain<String> predicate) {
        String gateway = AuditFile.gatewayOf(file);
        try {
            return new RowSource(
                    columns,
                    folder.events(file).map(event -> row(event, gateway)).iterator(),
                    ROWS_PER_PAGE);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the audit log: " + e.getMessage(), e);
        }
    }

    private static RowSource.Row row(AuditEvent event, String gateway) {
        return column -> switch (column) {
            case "recorded_at" -> event.at();
            case "event" -> event.stream().event;
            case "user" -> event.user();
            case "address" -> event.address();
            case "gateway" -> gateway;
            case "query_id" -> event.queryId();
            case "statement" -> event.statement();
            case "outcome" -> event.outcome();
            case "detail" -> event.detail();
            case "skipped" -> event.skipped();
            default -> throw new IllegalArgumentException(column);
        };
    }
}
