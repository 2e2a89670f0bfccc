package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.membership.Member;
import dev.weft.training.job.protocol.NodeTrace;
import io.trino.spi.connector.ColumnMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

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
            new ColumnMetadata("micros", BIGINT));

    private TraceTable() {}

    static List<List<Object>> rows(Map<Member, NodeTrace> timelines) {
        List<List<Object>> rows = new ArrayList<>();
        timelines.forEach((member, timeline) -> timeline.events()
                .forEach(event -> rows.add(List.of(
                        timeline.job(),
                        member.address().toString(),
                        (long) event.thread(),
                        event.activity().name().toLowerCase(Locale.ROOT),
                        event.iteration(),
                        (long) event.row(),
                        event.deferred(),
                        event.startMicros(),
                        (long) event.micros()))));
        return rows;
    }
}
