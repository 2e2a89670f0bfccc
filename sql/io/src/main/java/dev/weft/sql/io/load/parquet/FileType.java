package dev.weft.sql.io.load.parquet;

import dev.weft.sql.io.load.text.FieldParser;
import dev.weft.sql.tables.parquet.StoredType;
import io.trino.spi.block.Block;
import io.trino.spi.block.DuplicateMapKeyException;
import io.trino.spi.type.RowType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.Type;
import io.trino.spi.type.VarcharType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The type of a column in one Parquet file, or in several together. Writers choose types by the day's values, so the files of one
 * table may differ in ways that do no harm.
 *
 * @param isEmpty whether the footer shows that there is no value here, so that the type says nothing about other files
 * @param parts of an array, a map or a row
 */
public record FileType(Type type, boolean isEmpty, Meaning meaning, List<FileType> parts) {
    /** Stands for an interval, whose class is not published. Its values are text, as no column of a file has this length. */
    public static final Type DURATION = VarcharType.createVarcharType(64);

    /**
     * How to get a column's values in some type.
     *
     * @param stored the type to ask Trino's reader for
     * @param conversion empty if that reader's values are the right ones already
     */
    public record Reading(Type stored, Optional<UnaryOperator<Block>> conversion) {
        public Block apply(Block values) {
            return conversion.map(convert -> convert.apply(values)).orElse(values);
        }
    }

    private record Plan(Type stored, ValueStep step) {}

    static FileType nested(Type shape, boolean isEmpty, List<FileType> parts) {
        return new FileType(
                ValueStep.withParts(shape, parts.stream().map(FileType::type).toList()),
                isEmpty,
                Meaning.Plain.AS_STORED,
                parts);
    }

    /** The type that holds the values of both, if they are of one kind. */
    public Optional<FileType> unitedWith(FileType other) {
        if (isEmpty != other.isEmpty) {
            return Optional.of(isEmpty ? other : this);
        }
        if (meaning == Meaning.Plain.NOTHING || other.meaning == Meaning.Plain.NOTHING) {
            return Optional.of(meaning == Meaning.Plain.NOTHING ? other : this);
        }
        Optional<FileType> united = parts.isEmpty()
                ? Scalars.common(type, other.type)
                        .map(common -> new FileType(common, isEmpty, Meaning.Plain.AS_STORED, List.of()))
                : unitedByParts(other);
        return isEmpty ? united.or(() -> Optional.of(this)) : united;
    }

    private Optional<FileType> unitedByParts(FileType other) {
        if (!hasShapeOf(other.type)) {
            return Optional.empty();
        }
        List<FileType> united = new ArrayList<>();
        for (int index = 0; index < parts.size(); index++) {
            parts.get(index).unitedWith(other.parts.get(index)).ifPresent(united::add);
        }
        return united.size() == parts.size() ? Optional.of(nested(type, isEmpty, united)) : Optional.empty();
    }

    /** This type, with a table's wherever there is no value to say otherwise. */
    public Type deferringTo(Type table) {
        if (isEmpty || parts.isEmpty() || !hasShapeOf(table)) {
            return isEmpty ? table : type;
        }
        return ValueStep.withParts(
                type,
                IntStream.range(0, parts.size())
                        .mapToObj(index -> parts.get(index)
                                .deferringTo(StoredType.parts(table).get(index)))
                        .toList());
    }

    /** Returns nothing if the type is of another kind. The reading throws a {@link Refusal} for a value that it would change. */
    public Optional<Reading> readAs(String column, Type wanted) {
        return plan(column, wanted)
                .map(plan -> new Reading(
                        plan.stored(), plan.step().copier().map(_ -> values -> convert(column, plan.step(), values))));
    }

    private static Block convert(String column, ValueStep step, Block values) {
        try {
            return step.apply(values);
        } catch (DuplicateMapKeyException _) {
            throw ValueChecks.keyTwice(column);
        }
    }

    public String displayName() {
        return displayName(type);
    }

    static String displayName(Type type) {
        return type.equals(DURATION) ? "a duration" : type.getDisplayName();
    }

    private Optional<Plan> plan(String column, Type wanted) {
        if (parts.isEmpty()) {
            return isEmpty || Scalars.areAlike(type, wanted)
                    ? Optional.of(planOfValue(column, wanted))
                    : Optional.empty();
        }
        if (!hasShapeOf(wanted)) {
            return Optional.empty();
        }
        List<Plan> plans = IntStream.range(0, parts.size())
                .mapToObj(index ->
                        parts.get(index).plan(column, StoredType.parts(wanted).get(index)))
                .flatMap(Optional::stream)
                .toList();
        if (plans.size() < parts.size()) {
            return Optional.empty();
        }
        Type stored =
                ValueStep.withParts(wanted, plans.stream().map(Plan::stored).toList());
        return Optional.of(new Plan(
                stored, ValueStep.nested(stored, plans.stream().map(Plan::step).toList())));
    }

    private Plan planOfValue(String column, Type wanted) {
        Type stored = !isEmpty && readerRescalesTo(wanted) ? wanted : meaning.stored(type);
        if (meaning == Meaning.Plain.AS_STORED && stored.equals(wanted)) {
            return new Plan(stored, new ValueStep(wanted, Optional.empty()));
        }
        boolean isAlike = Scalars.areAlike(type, wanted);
        return new Plan(stored, new ValueStep(wanted, Optional.of((values, at, out) -> {
            Object value = Scalars.read(stored, values, at);
            try {
                if (!isAlike) {
                    throw new Refusal("a value, though the footer says that it has none");
                }
                value = meaning.of(value);
                Scalars.write(wanted, value, out);
            } catch (Refusal e) {
                throw new Refusal("column " + column + " has " + e.getMessage());
            } catch (RuntimeException _) {
                throw new Refusal("column %s has %s, which %s cannot hold exactly"
                        .formatted(column, Scalars.show(value), wanted.getDisplayName()));
            }
        })));
    }

    /** Trino's reader gives a timestamp any precision, except an instant that is stored in milliseconds. */
    private boolean readerRescalesTo(Type wanted) {
        return (type instanceof TimestampType && wanted instanceof TimestampType)
                || (type instanceof TimestampWithTimeZoneType instant
                        && !instant.isShort()
                        && wanted instanceof TimestampWithTimeZoneType);
    }

    private boolean hasShapeOf(Type other) {
        return type.getBaseName().equals(other.getBaseName())
                && (!(type instanceof RowType row)
                        || FieldParser.fieldNames(row).equals(FieldParser.fieldNames((RowType) other)));
    }
}
