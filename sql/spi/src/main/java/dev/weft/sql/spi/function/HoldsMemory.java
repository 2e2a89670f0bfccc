package dev.weft.sql.spi.function;

/** A {@link StreamingProcessors streaming processor} whose buffers count as its query's memory. */
public interface HoldsMemory {
    long retainedBytes();
}
