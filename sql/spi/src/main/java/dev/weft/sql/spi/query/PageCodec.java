package dev.weft.sql.spi.query;

import io.airlift.slice.Slice;
import io.trino.spi.Page;
import java.util.function.Function;

/** The engine's own form of a page as bytes, which only the same release can read. Each function is for one thread. */
public interface PageCodec {
    Function<Page, Slice> newWriter();

    Function<Slice, Page> newReader();
}
