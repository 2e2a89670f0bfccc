package dev.weft.sql.models.tables;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static java.util.stream.Collectors.toMap;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.layout.NodeProfile;
import dev.weft.training.job.records.Job;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.predicate.TupleDomain;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** {@code system.traffic}: what each node sent to each other, in the last layout of each model's latest job. */
final class TrafficTable {
    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("job_id", BIGINT),
            new ColumnMetadata("model", VARCHAR),
            new ColumnMetadata("sender", VARCHAR),
            new ColumnMetadata("sender_place", BIGINT),
            new ColumnMetadata("receiver", VARCHAR),
            new ColumnMetadata("bytes_per_iteration", DOUBLE),
            new ColumnMetadata("bytes_per_second", DOUBLE));

    private TrafficTable() {}

    static ProvidedTable of(TrainingService trainingService, Supplier<Permissions> permissions) {
        return new ProvidedTable.Computed(COLUMNS, predicate -> rows(trainingService, permissions.get(), predicate));
    }

    private static List<List<Object>> rows(
            TrainingService trainingService, Permissions permissions, TupleDomain<String> predicate) {
        Snapshot snapshot = permissions.snapshot();
        Map<Address, String> ids =
                Member.allIn(snapshot).stream().collect(toMap(Member::address, Member::id, (first, _) -> first));
        List<List<Object>> rows = new ArrayList<>();
        for (Job job : JobTables.latestJobs(permissions, predicate)) {
            for (NodeProfile sender : trainingService.profiles(job.id())) {
                for (var link : sender.profile().bytesSentTo().entrySet()) {
                    rows.add(Arrays.asList(
                            job.id(),
                            job.terms().model(),
                            ids.get(sender.node()),
                            sender.place(),
                            link.getKey(),
                            sender.perIteration(link.getValue()),
                            link.getValue() / sender.profile().elapsedSeconds()));
                }
            }
        }
        return rows;
    }
}
