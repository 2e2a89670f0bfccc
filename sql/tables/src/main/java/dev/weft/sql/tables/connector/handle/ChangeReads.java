package dev.weft.sql.tables.connector.handle;

import io.trino.spi.Page;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.predicate.TupleDomain;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What the gateway learns, while a DELETE, UPDATE or MERGE is planned and runs, about the rows of its own table that it reads. */
public final class ChangeReads {
    /** Those of the latest attempt, which is the one that commits. An earlier one may still be heard from. */
    private volatile AtomicReference<TupleDomain<ColumnHandle>> joinKeys = new AtomicReference<>(TupleDomain.all());

    private volatile List<Read> planned = List.of();
    private volatile boolean ofAChange;

    /**
     * One scan of the table, and the filter over it.
     *
     * @param target whether it finds the rows that are changed, and is not just a subquery's
     * @param passesAny takes a page that begins with these columns
     * @param dependsOnKeptRows whether a row that passes can matter without being changed
     */
    public record Read(
            ScanHandle scan,
            boolean target,
            List<WeftColumn> columns,
            Predicate<Page> passesAny,
            boolean dependsOnKeptRows) {}

    /** The handle by which the planner tells of them. */
    public record Planned(List<Read> reads) implements ConnectorTableHandle {}

    public void beginChange() {
        ofAChange = true;
    }

    public boolean isOfAChange() {
        return ofAChange;
    }

    public void note(Planned plan) {
        planned = plan.reads();
    }

    /** Returns what to tell the keys that the target's rows are joined with, as they become known. */
    public Consumer<TupleDomain<ColumnHandle>> beginTargetScan() {
        var keys = new AtomicReference<>(TupleDomain.<ColumnHandle>all());
        joinKeys = keys;
        return keys::set;
    }

    /** @param target stands for them all if the planner has told of none */
    public List<Read> all(ScanHandle target) {
        return planned.isEmpty() ? List.of(new Read(target, true, List.of(), _ -> true, true)) : planned;
    }

    /** No row outside this, which is keyed by field, has mattered. */
    public TupleDomain<String> predicateOf(Read read) {
        return read.scan.predicateWith(read.target ? joinKeys.get() : TupleDomain.all());
    }
}
