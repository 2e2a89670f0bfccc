package dev.weft.sql.io.load.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/** What Arrow's writers, such as pandas and Polars, note about a field in the footer, because Parquet's types cannot say it. */
record ArrowField(Optional<Field> field) {
    static final String KEY = "ARROW:schema";
    static final ArrowField NONE = new ArrowField(Optional.empty());

    private static final int CONTINUATION = -1;
    private static final int NOTES_MAX = 100;
    private static final List<ChronoUnit> UNITS =
            List.of(ChronoUnit.SECONDS, ChronoUnit.MILLIS, ChronoUnit.MICROS, ChronoUnit.NANOS);

    /** The note on a column. One that has another name was copied from another file, as when a program adds columns. */
    static ArrowField ofColumn(Schema schema, int index, String name) {
        return new ArrowField(IntStream.concat(IntStream.of(index), IntStream.range(0, schema.fieldsLength()))
                .filter(at -> at < schema.fieldsLength())
                .mapToObj(schema::fields)
                .filter(field -> name.equalsIgnoreCase(field.name()))
                .findFirst());
    }

    static Optional<Schema> parse(String base64) {
        ByteBuffer message =
                ByteBuffer.wrap(Base64.getMimeDecoder().decode(base64)).order(LITTLE_ENDIAN);
        message.position(message.getInt(0) == CONTINUATION ? 2 * Integer.BYTES : Integer.BYTES);
        return Optional.ofNullable((Schema) Message.getRootAsMessage(message).header(new Schema()));
    }

    ArrowField child(int index) {
        return new ArrowField(
                field.filter(parent -> index < parent.childrenLength()).map(parent -> parent.children(index)));
    }

    Optional<ChronoUnit> durationUnit() {
        return field.filter(own -> own.typeType() == Type.Duration)
                .map(own -> UNITS.get(((Duration) own.type(new Duration())).unit()));
    }

    Optional<String> zone() {
        return field.filter(own -> own.typeType() == Type.Timestamp)
                .map(own -> ((Timestamp) own.type(new Timestamp())).timezone());
    }

    /** The name of a type of some program's own, such as {@code pandas.period}. */
    Optional<String> extension() {
        return field.flatMap(own -> IntStream.range(0, Math.min(NOTES_MAX, own.customMetadataLength()))
                .mapToObj(own::customMetadata)
                .filter(note -> "ARROW:extension:name".equals(note.key()))
                .findFirst()
                .map(note -> note.value()));
    }
}
