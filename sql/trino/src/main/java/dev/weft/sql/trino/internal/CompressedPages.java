package dev.weft.sql.trino.internal;

import dev.weft.sql.spi.query.PageCodec;
import io.airlift.slice.Slice;
import io.trino.execution.buffer.CompressionCodec;
import io.trino.execution.buffer.PagesSerdeFactory;
import io.trino.execution.buffer.PagesSerdes;
import io.trino.spi.Page;
import io.trino.spi.block.BlockEncodingSerde;
import java.util.Optional;
import java.util.function.Function;

/** Writes pages as Trino's spills do. */
public record CompressedPages(PagesSerdeFactory serde) implements PageCodec {
    public CompressedPages(BlockEncodingSerde blocks) {
        this(PagesSerdes.createSpillingPagesSerdeFactory(blocks, CompressionCodec.LZ4));
    }

    @Override
    public Function<Page, Slice> newWriter() {
        return serde.createSerializer(Optional.empty())::serialize;
    }

    @Override
    public Function<Slice, Page> newReader() {
        return serde.createDeserializer(Optional.empty())::deserialize;
    }
}
