package dev.weft.sql.trino;

import static io.trino.spi.StandardErrorCode.EXCEEDED_SPILL_LIMIT;

import com.google.inject.Inject;
import dev.weft.cluster.base.DiskReserve;
import io.trino.FeaturesConfig;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.operator.SpillContext;
import io.trino.spi.TrinoException;
import io.trino.spi.block.BlockEncodingSerde;
import io.trino.spi.type.Type;
import io.trino.spiller.FileSingleStreamSpillerFactory;
import io.trino.spiller.LocalSpillManager;
import io.trino.spiller.SingleStreamSpiller;
import io.trino.spiller.SingleStreamSpillerFactory;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;

/** Holds queries' spills to the {@link DiskReserve}. Trino looks at the disk only when it begins a file. */
final class BoundedSpills implements SingleStreamSpillerFactory {
    private final SingleStreamSpillerFactory files;
    private final DiskReserve reserve;
    private final LongSupplier spilledOnNode;

    @Inject
    BoundedSpills(
            FileSingleStreamSpillerFactory files,
            BlockEncodingSerde blocks,
            FeaturesConfig config,
            LocalSpillManager spills) {
        this(
                CheckedSpiller.around(files, blocks),
                DiskReserve.under(config.getSpillerSpillPaths().getFirst()),
                spills.getSpillSpaceTracker()::getCurrentBytes);
    }

    BoundedSpills(SingleStreamSpillerFactory files, DiskReserve reserve, LongSupplier spilledOnNode) {
        this.files = files;
        this.reserve = reserve;
        this.spilledOnNode = spilledOnNode;
    }

    @Override
    public SingleStreamSpiller create(
            List<Type> types, SpillContext query, LocalMemoryContext memory, boolean parallel) {
        SpillContext bounded = bytes -> {
            if (bytes > 0) {
                admit(bytes);
            }
            query.updateBytes(bytes);
        };
        return files.create(types, bounded, memory, parallel);
    }

    private void admit(long bytes) {
        try {
            reserve.admitScratch(bytes, spilledOnNode.getAsLong());
        } catch (IOException e) {
            throw new TrinoException(
                    EXCEEDED_SPILL_LIMIT,
                    "The query does not fit in a node's memory, and cannot spill more to its disk (%s); sort or join fewer rows, or free some space"
                            .formatted(e.getMessage()),
                    e);
        }
    }
}
