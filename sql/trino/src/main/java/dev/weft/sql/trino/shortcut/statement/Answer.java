package dev.weft.sql.trino.shortcut.statement;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.ImmutableList;
import dev.weft.cluster.base.Heap;
import dev.weft.sql.trino.reflect.PrivateField;
import io.airlift.json.JsonMapperProvider;
import io.trino.client.Column;
import io.trino.client.QueryData;
import io.trino.server.protocol.JsonBytesQueryData;
import io.trino.server.protocol.JsonEncodingUtils;
import io.trino.spi.Page;
import io.trino.spi.TrinoException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A whole result, in the form of the client protocol.
 *
 * @param parts each is one or more rows in JSON, with commas between them
 * @param tables those that the statement used, for the audit log
 */
public record Answer(List<Column> columns, List<String> parts, List<String> tables, Effort effort) {
    /** A larger result is streamed to its own client alone. */
    public static final long BYTES_MAX = Math.min(Heap.BYTES / 256, 8 << 20);

    private static final int COLUMN_BYTES = 256;
    private static final JsonFactory JSON = new JsonMapperProvider().get().getFactory();
    private static final PrivateField<JsonEncodingUtils.TypeEncoder[]> ENCODERS =
            PrivateField.of(JsonBytesQueryData.class, "typeEncoders");
    private static final PrivateField<int[]> CHANNELS = PrivateField.of(JsonBytesQueryData.class, "sourcePageChannels");
    private static final PrivateField<List<Page>> PAGES = PrivateField.of(JsonBytesQueryData.class, "pages");

    /** What was read from tables for one statement. */
    public record Effort(int splits, long rows, long bytes) {
        public static final Effort NONE = new Effort(0, 0, 0);
    }

    public static Answer withoutRows(List<Column> columns, List<String> tables, Effort effort) {
        return new Answer(columns, List.of(), tables, effort);
    }

    /** Adds the rows of one reply, unless they make the answer too large or cannot be written. */
    public Optional<Answer> plus(@Nullable QueryData data) {
        if (data == null || data.isNull() || data.getRowsCount() == 0) {
            return Optional.of(this);
        }
        if (!(data instanceof JsonBytesQueryData rows)) {
            return Optional.empty();
        }
        var text = new BoundedBytes(BYTES_MAX - bytes());
        try (JsonGenerator generator = JSON.createGenerator(text)) {
            // The reply's own handler of failures would fail its query.
            new JsonBytesQueryData(Answer::raise, ENCODERS.get(rows), CHANNELS.get(rows), PAGES.get(rows))
                    .writeTo(generator);
        } catch (IOException | TrinoException _) {
            return Optional.empty();
        }
        List<String> more = ImmutableList.<String>builder()
                .addAll(parts)
                .add(text.withoutBrackets())
                .build();
        return Optional.of(new Answer(columns, more, tables, effort));
    }

    /** About how much of the heap it takes. */
    public long bytes() {
        long bytes = 0;
        for (Column column : columns) {
            bytes += COLUMN_BYTES + 16L * column.getType().length();
        }
        for (String part : parts) {
            bytes += part.length();
        }
        return bytes;
    }

    public QueryData data() {
        if (parts.isEmpty()) {
            return QueryData.NULL;
        }
        return new JsonBytesQueryData(Answer::raise, new JsonEncodingUtils.TypeEncoder[0], new int[0], List.of()) {
            @Override
            public void writeTo(JsonGenerator generator) {
                try {
                    generator.writeStartArray();
                    for (String part : parts) {
                        generator.writeRawValue(part);
                    }
                    generator.writeEndArray();
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
    }

    private static void raise(TrinoException failure) {
        throw failure;
    }

    private static final class BoundedBytes extends OutputStream {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        private final long limit;

        BoundedBytes(long limit) {
            this.limit = limit;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] more, int offset, int length) throws IOException {
            if ((long) bytes.size() + length > limit) {
                throw new IOException("The result is too large to keep");
            }
            bytes.write(more, offset, length);
        }

        String withoutBrackets() {
            return new String(bytes.toByteArray(), 1, bytes.size() - 2, StandardCharsets.UTF_8);
        }
    }
}
