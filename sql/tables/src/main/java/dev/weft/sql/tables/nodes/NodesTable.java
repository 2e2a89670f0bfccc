package dev.weft.sql.tables.nodes;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.VarcharType.VARCHAR;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.health.Verdict;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Departure;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.membership.Membership;
import dev.weft.cluster.raft.Seats;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.spi.table.ProvidedTable;
import dev.weft.sql.spi.table.SystemTables;
import dev.weft.store.Store;
import dev.weft.store.StoreStatus;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.type.ArrayType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** {@code system.nodes}: the members, with this gateway's view of their health; and {@code system.copy_groups}: the state of the files that they share. */
record NodesTable(Membership membership, Store store, Predicate<String> isServing) implements SystemTables {
    private static final List<ColumnMetadata> COLUMNS = List.of(
            new ColumnMetadata("node_id", VARCHAR),
            new ColumnMetadata("address", VARCHAR),
            new ColumnMetadata("machine", VARCHAR),
            new ColumnMetadata("rack", VARCHAR),
            new ColumnMetadata("gateway", BOOLEAN),
            new ColumnMetadata("leader", BOOLEAN),
            new ColumnMetadata("computes", BOOLEAN),
            new ColumnMetadata("alive", BOOLEAN),
            new ColumnMetadata("serving", BOOLEAN),
            new ColumnMetadata("state", VARCHAR),
            new ColumnMetadata("cores", BIGINT),
            new ColumnMetadata("memory_bytes", BIGINT),
            new ColumnMetadata("files", BIGINT),
            new ColumnMetadata("stored_bytes", BIGINT),
            new ColumnMetadata("free_bytes", BIGINT),
            new ColumnMetadata("missing_copies", BIGINT),
            new ColumnMetadata("trouble", VARCHAR),
            new ColumnMetadata("gateway_seats", BIGINT),
            new ColumnMetadata("kept_bytes", BIGINT),
            new ColumnMetadata("health", VARCHAR),
            new ColumnMetadata("stop_waits_for", VARCHAR),
            new ColumnMetadata("int8_kernel", VARCHAR),
            new ColumnMetadata("witness", BOOLEAN));

    private static final List<ColumnMetadata> GROUP_COLUMNS = List.of(
            new ColumnMetadata("group_id", BIGINT),
            new ColumnMetadata("node_ids", new ArrayType(VARCHAR)),
            new ColumnMetadata("files", BIGINT),
            new ColumnMetadata("bytes", BIGINT),
            new ColumnMetadata("missing_copies", BIGINT),
            new ColumnMetadata("lost_files", BIGINT),
            new ColumnMetadata("waits_for", VARCHAR));

    @Override
    public String name() {
        return "nodes";
    }

    @Override
    public Map<String, Function<StatementScope, ProvidedTable>> byName() {
        return Map.of(
                "nodes",
                scope -> new ProvidedTable.Computed(COLUMNS, _ -> rows(scope)),
                "copy_groups",
                _ -> new ProvidedTable.Computed(GROUP_COLUMNS, _ -> groupRows()));
    }

    private List<List<Object>> groupRows() {
        return status().groups().stream()
                .map(group -> Arrays.<Object>asList(
                        (long) group.id(),
                        group.members(),
                        group.files(),
                        group.bytes(),
                        group.missingCopies(),
                        group.lostFiles(),
                        group.waitsFor().orElse(null)))
                .toList();
    }

    private List<List<Object>> rows(StatementScope scope) {
        StoreStatus status = status();
        Map<String, StoreStatus.Node> disks =
                status.nodes().stream().collect(toMap(StoreStatus.Node::id, disk -> disk));
        return Member.allIn(scope.snapshot()).stream()
                .sorted(comparing(member -> member.address().toString()))
                .map(member -> row(member, scope.snapshot(), Optional.ofNullable(disks.get(member.id())), status))
                .toList();
    }

    /**
     * The store's status, which comes from the leader. If there is no leader, the error says which gateways are
     * missing, since an operator needs that most of all.
     */
    private StoreStatus status() {
        try {
            return store.status();
        } catch (CatalogUnavailable e) {
            String silent = membership.members().stream()
                    .filter(member -> member.gateway() && !membership.isAlive(member.id()))
                    .map(member -> member.address().toString())
                    .sorted()
                    .collect(joining(", "));
            throw silent.isEmpty()
                    ? e
                    : new CatalogUnavailable("Gateways that do not answer: " + silent + ". " + e.getMessage(), e);
        }
    }

    private List<Object> row(Member member, Snapshot snapshot, Optional<StoreStatus.Node> disk, StoreStatus status) {
        // The judge hears of an announcement a moment after the statement that made it has ended.
        boolean away = Absence.isAnnounced(snapshot, member.id());
        Verdict judged = membership.verdict(member.id());
        Verdict verdict = away ? judged.with(Ailment.AWAY) : judged.without(Ailment.AWAY);
        return Arrays.asList(
                member.id(),
                member.address().toString(),
                member.machine(),
                member.rack(),
                member.gateway(),
                membership.leader().map(Member::id).equals(Optional.of(member.id())),
                member.computes(),
                membership.isAlive(member.id()),
                isServing.test(member.id()),
                member.drains() ? "draining" : "active",
                (long) member.cores(),
                member.memoryBytes(),
                disk.map(StoreStatus.Node::files).orElse(null),
                disk.map(StoreStatus.Node::bytes).orElse(null),
                disk.map(StoreStatus.Node::freeBytes).orElse(null),
                disk.map(StoreStatus.Node::missingCopies).orElseGet(() -> copiesDue(member, status)),
                verdict.without(Ailment.DOWN).without(Ailment.STARTING).reason().orElse(null),
                member.gateway() ? membership.gatewaySeats() : null,
                disk.map(StoreStatus.Node::keptBytes).orElse(null),
                verdict.standing().name().toLowerCase(Locale.ROOT),
                (away || member.drains()) && membership.isAlive(member.id())
                        ? stopWaitsFor(member, snapshot, status).orElse(null)
                        : null,
                membership
                        .lastReport(member.id())
                        .flatMap(last -> last.report(NodesExtension.KERNEL_REPORT, String.class))
                        .orElse(null),
                Seats.isSeated(snapshot, member.id()));
    }

    /** What must happen before stopping a node costs nothing. */
    private Optional<String> stopWaitsFor(Member leaver, Snapshot snapshot, StoreStatus status) {
        Predicate<String> standsIn =
                id -> !id.equals(leaver.id()) && isServing.test(id) && !Absence.isAnnounced(snapshot, id);
        Optional<String> catalogWaitsFor = membership.catalogWaitsFor(List.of(leaver), isServing);
        // What a drain waits for besides is in system.copy_groups.
        if (catalogWaitsFor.isPresent() || !Absence.isAnnounced(snapshot, leaver.id())) {
            return catalogWaitsFor;
        }
        if (leaver.gateway()
                && membership.gatewaySeats() > 1
                && membership.leader().map(Member::id).orElse(leaver.id()).equals(leaver.id())) {
            return Optional.of("another gateway to take the lead");
        }
        List<StoreStatus.Group> lastCopies = status.groups().stream()
                .filter(group -> group.files() > 0
                        && group.members().size() > 1
                        && group.members().contains(leaver.id()))
                .filter(group -> group.sound().stream().noneMatch(standsIn))
                .toList();
        if (lastCopies.isEmpty()) {
            return Departure.waitsFor(membership, leaver.id());
        }
        return lastCopies.stream().anyMatch(group -> group.members().stream().noneMatch(standsIn))
                ? Optional.of("another holder of its files to be back")
                : Optional.of("its files to have copies on another sound disk");
    }

    /** How many copies a node should have. For a node that does not report, all of them count as missing. */
    private static long copiesDue(Member member, StoreStatus status) {
        return status.groups().stream()
                .filter(group -> group.members().contains(member.id()))
                .mapToLong(StoreStatus.Group::files)
                .sum();
    }
}
