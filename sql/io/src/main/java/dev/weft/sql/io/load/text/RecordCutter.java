package dev.weft.sql.io.load.text;

import java.io.IOException;
import java.util.Optional;

/** Cuts a stream into pieces of whole records, which different nodes can then read. It holds one piece at a time. */
public sealed interface RecordCutter permits CsvCutter, LineCutter {
    record Cut(long firstLine, byte[] bytes) {}

    Optional<Cut> next() throws IOException;
}
