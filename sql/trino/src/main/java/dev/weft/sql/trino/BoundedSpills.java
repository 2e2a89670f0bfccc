package dev.weft.sql.trino;

import static io.trino.spi.StandardErrorCode.EXCEEDED_SPILL_LIMIT;
import static io.trino.spi.StandardErrorCode.OUT_OF_SPILL_SPACE;

import com.google.inject.Inject;
import com.google.inject.Provider;
import dev.weft.cluster.base.DiskReserve;
import dev.weft.sql.trino.heap.SplitAllocation;
import dev.weft.sql.trino.reuse.SharedResults;
import io.trino.FeaturesConfig;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.operator.SpillContext;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockEncodingSerde;
import io.trino.spi.type.Type;
import io.trino.spiller.FileSingleStreamSpillerFactory;
import io.trino.spiller.LocalSpillManager;
import io.trino.spiller.SingleStreamSpiller;
import io.trino.spiller.SingleStreamSpillerFactory;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Holds queries' spills to the {@link DiskReserve}. Trino looks at the disk only when it begins a file. */
final class BoundedSpills implements SingleStreamSpillerFactory {
    private final SingleStreamSpillerFactory files;
    private final DiskReserve reserve;
    private final LongSupplier spilledOnNode;
    private final Supplier<Optional<QueryId>> currentQueryOfTheSystem;

    /** What each of the system's own queries has on the disk. */
    private final Map<QueryId, Long> spilledByQuery = new ConcurrentHashMap<>();

    @Inject
    BoundedSpills(
            FileSingleStreamSpillerFactory files,
            BlockEncodingSerde blocks,
            FeaturesConfig config,
            LocalSpillManager spills) {
        this(
                CheckedSpiller.around(files, blocks),
                DiskReserve.under(config.getSpillerSpillPaths().getFirst()),
                spills.getSpillSpaceTracker()::getCurrentBytes,
                SplitAllocation::currentQueryOfTheSystem);
    }

    BoundedSpills(
            SingleStreamSpillerFactory files,
            DiskReserve reserve,
            LongSupplier spilledOnNode,
            Supplier<Optional<QueryId>> currentQueryOfTheSystem) {
        this.files = files;
        this.reserve = reserve;
        this.spilledOnNode = spilledOnNode;
        this.currentQueryOfTheSystem = currentQueryOfTheSystem;
    }

    @Override
    public SingleStreamSpiller create(
            List<Type> types, SpillContext query, LocalMemoryContext memory, boolean parallel) {
        Optional<QueryId> owner = currentQueryOfTheSystem.get();
        SpillContext bounded = bytes -> {
            if (bytes > 0) {
                admit(bytes, owner);
            }
            query.updateBytes(bytes);
            owner.ifPresent(id -> spilledByQuery.compute(id, (_, before) -> {
                long now = (before == null ? 0 : before) + bytes;
                return now == 0 ? null : now;
            }));
        };
        return files.create(types, bounded, memory, parallel);
    }

    /** Holds the spools of shared results to the same reserve, and counts them among the node's spills. */
    record OfSharedResults(
            BoundedSpills spills, LocalSpillManager all, FeaturesConfig config, BlockEncodingSerde blocks)
            implements Provider<SharedResults> {
        @Inject
        OfSharedResults {}

        @Override
        public SharedResults get() {
            return new SharedResults(config.getSpillerSpillPaths().getFirst(), this::count, blocks);
        }

        private void count(long bytes) {
            if (bytes > 0) {
                spills.admit(bytes, Optional.empty());
                all.getSpillSpaceTracker().reserve(bytes);
            } else {
                all.getSpillSpaceTracker().free(-bytes);
            }
        }
    }

    private void admit(long bytes, Optional<QueryId> owner) {
        try {
            reserve.admitScratch(bytes, spilledOnNode.getAsLong());
        } catch (IOException e) {
            if (owner.filter(this::isCrowdedOut).isPresent()) {
                throw new TrinoException(
                        OUT_OF_SPILL_SPACE,
                        "Other files leave the query no room to spill to a node's disk (%s)".formatted(e.getMessage()),
                        e);
            }
            throw new TrinoException(
                    EXCEEDED_SPILL_LIMIT,
                    "The query does not fit in a node's memory, and cannot spill more to its disk (%s); sort or join fewer rows, or free some space"
                            .formatted(e.getMessage()),
                    e);
        }
    }

    /**
     * A job fails if its scan exceeds a limit time and again, so it matters whose fault a full disk is. It is not the scan's if
     * others have a tenth of the spills, or if the disk was nearly full before.
     */
    private boolean isCrowdedOut(QueryId query) {
        long own = spilledByQuery.getOrDefault(query, 0L);
        return own < DiskReserve.BYTES || own < spilledOnNode.getAsLong() / 10 * 9;
    }
}
