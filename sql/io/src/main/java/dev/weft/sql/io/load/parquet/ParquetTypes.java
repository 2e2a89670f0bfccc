package dev.weft.sql.io.load.parquet;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DecimalType.createDecimalType;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.SmallintType.SMALLINT;
import static io.trino.spi.type.TimeType.TIME_MICROS;
import static io.trino.spi.type.TimeType.TIME_NANOS;
import static io.trino.spi.type.TimestampType.TIMESTAMP_NANOS;
import static io.trino.spi.type.TimestampType.createTimestampType;
import static io.trino.spi.type.TimestampWithTimeZoneType.createTimestampWithTimeZoneType;
import static io.trino.spi.type.TinyintType.TINYINT;
import static io.trino.spi.type.UuidType.UUID;
import static io.trino.spi.type.VarbinaryType.VARBINARY;
import static io.trino.spi.type.VarcharType.VARCHAR;

import io.trino.parquet.ParquetTypeUtils;
import io.trino.parquet.metadata.ParquetMetadata;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.Decimals;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimeZoneNotSupportedException;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Schema;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.io.ColumnIO;
import org.apache.parquet.io.GroupColumnIO;
import org.apache.parquet.io.PrimitiveColumnIO;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;

/** Finds what each column of a file means, from its type and from what the writer has noted in the footer. */
final class ParquetTypes {
    private static final String SPARK = "org.apache.spark.";
    private static final int UNSIGNED_64_DIGITS = 20;

    private final Map<String, String> notes;
    private final Optional<Schema> arrow;
    private final boolean hasNoRows;
    private final BitSet leavesWithValues = new BitSet();
    private final List<SchemaElement> leaves;

    ParquetTypes(ParquetMetadata footer) {
        notes = footer.getFileMetaData().getKeyValueMetaData();
        arrow = Optional.ofNullable(notes.get(ArrowField.KEY)).flatMap(ArrowField::parse);

        leaves = footer.getParquetMetadata().getSchema().stream()
                .skip(1)
                .filter(SchemaElement::isSetType)
                .toList();
        Iterator<RowGroup> groups = groupsWithRows(footer).iterator();
        hasNoRows = !groups.hasNext();
        while (leavesWithValues.cardinality() < leaves.size() && groups.hasNext()) {
            List<ColumnChunk> chunks = groups.next().getColumns();
            IntStream.range(0, leaves.size())
                    .filter(leaf -> !hasOnlyNulls(chunks.get(leaf).getMeta_data()))
                    .forEach(leavesWithValues::set);
        }
    }

    /** Each is parsed as the stream reaches it. */
    static Stream<RowGroup> groupsWithRows(ParquetMetadata footer) {
        return footer.getParquetMetadata().getRow_groups().stream().filter(group -> group.getNum_rows() != 0);
    }

    FileType ofColumn(ColumnIO column) {
        return of(
                column,
                arrow.map(schema -> ArrowField.ofColumn(schema, column.getIndex(), column.getName()))
                        .orElse(ArrowField.NONE));
    }

    private FileType of(ColumnIO column, ArrowField noted) {
        if (column.getType().isRepetition(Repetition.REPEATED)) {
            throw refusal(column, "repeats without being marked as a list");
        }
        return ofOneValue(column, noted);
    }

    private FileType ofOneValue(ColumnIO column, ArrowField noted) {
        if (!(column instanceof GroupColumnIO group)) {
            return ofLeaf((PrimitiveColumnIO) column, noted);
        }
        return switch (group.getType().getLogicalTypeAnnotation()) {
            case LogicalTypeAnnotation.ListLogicalTypeAnnotation _ -> {
                ColumnIO inside = ParquetTypeUtils.getArrayElementColumn(group.getChild(0));
                checkRepeatsOnce(group, inside);
                FileType element = ofOneValue(inside, noted.child(0));
                yield FileType.nested(new ArrayType(element.type()), hasNoRows, List.of(element));
            }
            case LogicalTypeAnnotation.MapLogicalTypeAnnotation _, LogicalTypeAnnotation.MapKeyValueTypeAnnotation _ ->
                map(group, noted.child(0));
            case null -> row(group, noted);
            default -> throw unsupported(group);
        };
    }

    /** The reader takes each repetition for one element. It would drop values of an element that repeats in itself. */
    private static void checkRepeatsOnce(GroupColumnIO collection, ColumnIO element) {
        if (collection.getChildrenCount() != 1 || element.getRepetitionLevel() != collection.getRepetitionLevel() + 1) {
            throw refusal(collection, "is nested in an old or irregular form");
        }
    }

    private FileType map(GroupColumnIO group, ArrowField noted) {
        if (!(group.getChild(0) instanceof GroupColumnIO entry) || entry.getChildrenCount() != 2) {
            throw refusal(group, "is a map without values");
        }
        checkRepeatsOnce(group, entry);
        FileType key = of(entry.getChild(0), noted.child(0));
        FileType value = of(entry.getChild(1), noted.child(1));
        return FileType.nested(
                new MapType(key.type(), value.type(), new TypeOperators()), hasNoRows, List.of(key, value));
    }

    /**
     * The type of a group of fields. Names that differ only in case are refused, since the reader would read one of two
     * such fields twice.
     */
    private FileType row(GroupColumnIO group, ArrowField noted) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        List<RowType.Field> fields = new ArrayList<>();
        List<FileType> parts = new ArrayList<>();
        for (int index = 0; index < group.getChildrenCount(); index++) {
            ColumnIO field = group.getChild(index);
            if (!names.add(field.getName())) {
                throw new Refusal("column " + group.getName() + " has two fields named " + field.getName());
            }
            parts.add(of(field, noted.child(index)));
            fields.add(RowType.field(field.getName(), parts.getLast().type()));
        }
        return FileType.nested(RowType.from(fields), hasNoRows, parts);
    }

    private FileType ofLeaf(PrimitiveColumnIO column, ArrowField noted) {
        SchemaElement element = leaves.get(column.getId());
        if (element.isSetLogicalType() && element.getLogicalType().isSetUNKNOWN()) {
            return new FileType(VARCHAR, true, Meaning.Plain.NOTHING, List.of());
        }
        Leaf leaf = leaf(column, noted);
        boolean isEmpty = !leavesWithValues.get(column.getId());
        return new FileType(leaf.type(), isEmpty, leaf.meaning(), List.of());
    }

    private static boolean hasOnlyNulls(ColumnMetaData chunk) {
        return chunk.isSetStatistics()
                && chunk.getStatistics().isSetNull_count()
                && chunk.getStatistics().getNull_count() == chunk.getNum_values();
    }

    private record Leaf(Type type, Meaning meaning) {
        Leaf(Type type) {
            this(type, Meaning.Plain.AS_STORED);
        }
    }

    private Leaf leaf(PrimitiveColumnIO column, ArrowField noted) {
        PrimitiveType stored = column.getType().asPrimitiveType();
        return switch (stored.getLogicalTypeAnnotation()) {
            case null -> plain(column, noted);
            case LogicalTypeAnnotation.StringLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.EnumLogicalTypeAnnotation _,
                    LogicalTypeAnnotation.JsonLogicalTypeAnnotation _ -> new Leaf(VARCHAR);
            case LogicalTypeAnnotation.DateLogicalTypeAnnotation _ ->
                hasOldCalendar("legacyDateTime", "3.0")
                        ? new Leaf(DATE, new Meaning.OldCalendar(true))
                        : new Leaf(DATE);
            case LogicalTypeAnnotation.UUIDLogicalTypeAnnotation _ -> new Leaf(UUID);
            case LogicalTypeAnnotation.Float16LogicalTypeAnnotation _ -> new Leaf(REAL, Meaning.Plain.HALF_FLOAT);
            case LogicalTypeAnnotation.TimeLogicalTypeAnnotation time ->
                time.getUnit() == LogicalTypeAnnotation.TimeUnit.NANOS
                        ? new Leaf(TIME_NANOS, Meaning.Plain.NANOS_OF_DAY)
                        : new Leaf(TIME_MICROS);
            case LogicalTypeAnnotation.DecimalLogicalTypeAnnotation decimal
            when decimal.getPrecision() <= Decimals.MAX_PRECISION ->
                new Leaf(createDecimalType(decimal.getPrecision(), decimal.getScale()));
            case LogicalTypeAnnotation.TimestampLogicalTypeAnnotation timestamp -> timestamp(column, timestamp, noted);
            case LogicalTypeAnnotation.IntLogicalTypeAnnotation integer -> integer(column, integer, noted);
            default -> throw unsupported(column);
        };
    }

    private Leaf integer(
            PrimitiveColumnIO column, LogicalTypeAnnotation.IntLogicalTypeAnnotation integer, ArrowField noted) {
        Leaf signed = plain(column, noted);
        return switch (integer.getBitWidth()) {
            case 8 -> new Leaf(integer.isSigned() ? TINYINT : INTEGER);
            case 16 -> new Leaf(integer.isSigned() ? SMALLINT : INTEGER);
            case 32 -> integer.isSigned() ? signed : new Leaf(BIGINT, Meaning.Plain.UNSIGNED_32);
            default ->
                integer.isSigned()
                        ? signed
                        : new Leaf(createDecimalType(UNSIGNED_64_DIGITS, 0), Meaning.Plain.UNSIGNED_64);
        };
    }

    private Leaf timestamp(
            ColumnIO column, LogicalTypeAnnotation.TimestampLogicalTypeAnnotation timestamp, ArrowField noted) {
        int digits = switch (timestamp.getUnit()) {
            case MILLIS -> 3;
            case MICROS -> 6;
            case NANOS -> 9;
        };
        if (!timestamp.isAdjustedToUTC()) {
            return new Leaf(createTimestampType(digits));
        }
        Type type = createTimestampWithTimeZoneType(digits);
        if (hasOldCalendar("legacyDateTime", "3.0")) {
            return new Leaf(type, oldCalendar());
        }
        return zone(column, noted)
                .filter(zone -> !zone.equals(TimeZoneKey.UTC_KEY))
                .map(zone -> new Leaf(type, new Meaning.Zoned(zone)))
                .orElse(new Leaf(type));
    }

    private static Optional<TimeZoneKey> zone(ColumnIO column, ArrowField noted) {
        try {
            return noted.zone().filter(zone -> !zone.isEmpty()).map(TimeZoneKey::getTimeZoneKey);
        } catch (TimeZoneNotSupportedException e) {
            throw refusal(column, "is in the unknown time zone " + e.getZoneId());
        }
    }

    private Leaf plain(PrimitiveColumnIO column, ArrowField noted) {
        PrimitiveTypeName stored = column.getPrimitive();
        boolean isWhole = stored == PrimitiveTypeName.INT32 || stored == PrimitiveTypeName.INT64;
        noted.extension().filter(_ -> isWhole).ifPresent(name -> {
            throw refusal(column, "holds " + name + " as bare numbers");
        });
        return switch (stored) {
            case BOOLEAN -> new Leaf(BOOLEAN);
            case INT32 -> new Leaf(INTEGER);
            case INT64 ->
                noted.durationUnit()
                        .map(unit -> new Leaf(FileType.DURATION, new Meaning.Elapsed(unit)))
                        .orElse(new Leaf(BIGINT));
            case INT96 ->
                hasOldCalendar("legacyINT96", "3.1")
                        ? new Leaf(TIMESTAMP_NANOS, oldCalendar())
                        : new Leaf(TIMESTAMP_NANOS);
            case FLOAT -> new Leaf(REAL);
            case DOUBLE -> new Leaf(DOUBLE);
            case BINARY, FIXED_LEN_BYTE_ARRAY -> new Leaf(VARBINARY);
        };
    }

    /** Spark marks the old calendar since the release that first had a choice. */
    private boolean hasOldCalendar(String mark, String firstChoice) {
        String release = notes.get(SPARK + "version");
        return notes.containsKey(SPARK + mark)
                || (release != null && release.matches("\\d\\..*") && release.compareTo(firstChoice) < 0);
    }

    private Meaning oldCalendar() {
        return new Meaning.OldCalendar(
                notes.getOrDefault(SPARK + "timeZone", "").matches("(Etc/)?(UTC|GMT)|Z|\\+00:00"));
    }

    private static Refusal unsupported(ColumnIO column) {
        return refusal(column, "has the type " + column.getType().getLogicalTypeAnnotation());
    }

    private static Refusal refusal(ColumnIO column, String problem) {
        return new Refusal("column " + String.join(".", column.getFieldPath()) + " " + problem
                + ", which cannot be read; convert it where the file is written");
    }
}
