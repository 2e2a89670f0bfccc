package dev.weft.sql.tables.parquet;

import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.VarbinaryType.VARBINARY;

import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.TrinoException;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.Fixed12Block;
import io.trino.spi.block.Fixed12BlockBuilder;
import io.trino.spi.block.Int128ArrayBlock;
import io.trino.spi.block.Int128ArrayBlockBuilder;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.block.RowBlockBuilder;
import io.trino.spi.block.SqlMap;
import io.trino.spi.block.SqlRow;
import io.trino.spi.block.ValueBlock;
import io.trino.spi.block.VariableWidthBlock;
import io.trino.spi.block.VariableWidthBlockBuilder;
import io.trino.spi.predicate.Domain;
import io.trino.spi.predicate.Range;
import io.trino.spi.predicate.ValueSet;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.CharType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarcharType;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * How values of a type are kept in Parquet, without loss. A type that Parquet lacks is kept as the number or the bytes
 * that represent it in memory, which mostly needs no conversion at all.
 */
public final class StoredType {
    private static final TypeOperators OPERATORS = new TypeOperators();

    private static final long ZONE_BITS = 0xFFF;

    private final Type logical;
    private final Type stored;
    private final boolean sameBlocks;

    public StoredType(Type logical) {
        this.logical = logical;
        this.stored = storedType(logical);
        this.sameBlocks = sameBlocks(logical);
    }

    /** @throws TrinoException if the type cannot be stored */
    public static void check(Type type) {
        storedType(type);
    }

    public Type stored() {
        return stored;
    }

    /** The stored values to look for in Parquet's bounds, so that no row group with a wanted value is skipped. */
    public Domain forRowGroups(Domain wanted) {
        if (hasRowGroupBounds()) {
            return wanted;
        }
        // A time with a zone keeps that in its lowest bits, which have no say in its order.
        return switch (logical) {
            case TimestampType time when time.isShort() -> asStoredLongs(wanted, 0);
            case TimestampWithTimeZoneType time when time.isShort() -> asStoredLongs(wanted, ZONE_BITS);
            case UuidType _ when wanted.getValues().isDiscreteSet() -> asStoredValues(wanted);
            default -> Domain.all(stored);
        };
    }

    private Domain asStoredValues(Domain wanted) {
        List<Object> values = wanted.getValues().getDiscreteSet().stream()
                .map(value -> TypeUtils.readNativeValue(stored, encode(TypeUtils.writeNativeValue(logical, value)), 0))
                .toList();
        return Domain.multipleValues(stored, values, wanted.isNullAllowed());
    }

    private Domain asStoredLongs(Domain wanted, long ignoredBits) {
        List<Range> ranges = wanted.getValues().getRanges().getOrderedRanges().stream()
                .map(range -> Range.range(
                        stored,
                        (long) range.getLowValue().orElse(Long.MIN_VALUE) & ~ignoredBits,
                        true,
                        (long) range.getHighValue().orElse(Long.MAX_VALUE) | ignoredBits,
                        true))
                .toList();
        return Domain.create(ValueSet.copyOfRanges(stored, ranges), wanted.isNullAllowed());
    }

    /** Whether Parquet's own bounds can be trusted to skip rows. Its bounds of floating-point numbers leave NaN out. */
    private boolean hasRowGroupBounds() {
        return logical.equals(stored)
                && parts(logical).isEmpty()
                && !logical.equals(DOUBLE)
                && !logical.equals(REAL)
                && !(logical instanceof CharType);
    }

    public Block encode(Block block) {
        return sameBlocks ? block : convert(logical, stored, block);
    }

    public Block decode(Block block) {
        return sameBlocks ? block : convert(stored, logical, block);
    }

    private static Type storedType(Type type) {
        return switch (type) {
            case ArrayType array -> new ArrayType(storedType(array.getElementType()));
            case MapType map -> new MapType(storedType(map.getKeyType()), storedType(map.getValueType()), OPERATORS);
            case RowType row -> storedRow(row);
            case BooleanType _,
                    TinyintType _,
                    SmallintType _,
                    IntegerType _,
                    BigintType _,
                    RealType _,
                    DoubleType _,
                    DecimalType _,
                    DateType _,
                    VarcharType _,
                    CharType _ -> type;
            case TimestampType timestamp
            when timestamp.isShort() -> timestamp.getPrecision() == 3 ? timestamp : TimestampType.TIMESTAMP_MICROS;
            case Type _ when type.getValueBlockType() == LongArrayBlock.class -> BIGINT;
            case Type _ when type.getValueBlockType() == IntArrayBlock.class -> INTEGER;
            case Type _ when type.getValueBlockType() == VariableWidthBlock.class || isWide(type) -> VARBINARY;
            default ->
                throw new TrinoException(
                        NOT_SUPPORTED,
                        "Values of type %s cannot be stored; cast them to another type"
                                .formatted(type.getDisplayName()));
        };
    }

    /** The stored type of a row. Parquet needs its fields to have distinct names. */
    private static Type storedRow(RowType row) {
        List<String> names = row.getFields().stream()
                .map(field -> field.getName().orElse("").toLowerCase(Locale.ROOT))
                .toList();
        boolean usable = !names.contains("") && Set.copyOf(names).size() == names.size();
        return RowType.from(IntStream.range(0, names.size())
                .mapToObj(index -> RowType.field(
                        usable ? names.get(index) : "field" + index,
                        storedType(row.getFields().get(index).getType())))
                .toList());
    }

    /** The types of an array's elements, a map's keys and values, or a row's fields. Other types have none. */
    public static List<Type> parts(Type type) {
        return switch (type) {
            case ArrayType array -> List.of(array.getElementType());
            case MapType map -> List.of(map.getKeyType(), map.getValueType());
            case RowType row ->
                row.getFields().stream().map(RowType.Field::getType).toList();
            default -> List.of();
        };
    }

    private static boolean isWide(Type type) {
        return type.getValueBlockType() == Fixed12Block.class
                || (type.getValueBlockType() == Int128ArrayBlock.class && !(type instanceof DecimalType));
    }

    private static boolean sameBlocks(Type type) {
        // A block of maps carries the hash function of its keys.
        if (type instanceof MapType map && !storedType(map.getKeyType()).equals(map.getKeyType())) {
            return false;
        }
        return !isWide(type) && parts(type).stream().allMatch(StoredType::sameBlocks);
    }

    private static Block convert(Type from, Type to, Block block) {
        BlockBuilder out = to.createBlockBuilder(null, block.getPositionCount());
        for (int position = 0; position < block.getPositionCount(); position++) {
            copy(from, to, block, position, out);
        }
        return out.build();
    }

    private static void copy(Type from, Type to, Block block, int position, BlockBuilder out) {
        if (block.isNull(position)) {
            out.appendNull();
            return;
        }
        List<Type> fromParts = parts(from);
        List<Type> toParts = parts(to);
        switch (from) {
            case ArrayType array ->
                ((ArrayBlockBuilder) out).buildEntry(elements -> {
                    Block items = array.getObject(block, position);
                    for (int item = 0; item < items.getPositionCount(); item++) {
                        copy(fromParts.getFirst(), toParts.getFirst(), items, item, elements);
                    }
                });
            case MapType map ->
                ((MapBlockBuilder) out).buildEntry((keys, values) -> {
                    SqlMap entries = map.getObject(block, position);
                    for (int entry = 0; entry < entries.getSize(); entry++) {
                        copy(
                                fromParts.get(0),
                                toParts.get(0),
                                entries.getRawKeyBlock(),
                                entries.getRawOffset() + entry,
                                keys);
                        copy(
                                fromParts.get(1),
                                toParts.get(1),
                                entries.getRawValueBlock(),
                                entries.getRawOffset() + entry,
                                values);
                    }
                });
            case RowType rowType ->
                ((RowBlockBuilder) out).buildEntry(fields -> {
                    SqlRow row = rowType.getObject(block, position);
                    for (int field = 0; field < fields.size(); field++) {
                        copy(
                                fromParts.get(field),
                                toParts.get(field),
                                row.getRawFieldBlock(field),
                                row.getRawIndex(),
                                fields.get(field));
                    }
                });
            default -> copyScalar(block.getUnderlyingValueBlock(), block.getUnderlyingValuePosition(position), out);
        }
    }

    private static void copyScalar(ValueBlock block, int position, BlockBuilder out) {
        switch (block) {
            case Fixed12Block wide ->
                VARBINARY.writeSlice(out, pair(wide.getFixed12First(position), wide.getFixed12Second(position)));
            case Int128ArrayBlock wide
            when out instanceof VariableWidthBlockBuilder ->
                VARBINARY.writeSlice(out, pair(wide.getInt128High(position), wide.getInt128Low(position)));
            case VariableWidthBlock bytes
            when out instanceof Fixed12BlockBuilder wide ->
                wide.writeFixed12(bytes.getSlice(position).getLong(0), (int)
                        bytes.getSlice(position).getLong(8));
            case VariableWidthBlock bytes
            when out instanceof Int128ArrayBlockBuilder wide ->
                wide.writeInt128(
                        bytes.getSlice(position).getLong(0),
                        bytes.getSlice(position).getLong(8));
            default -> out.append(block, position);
        }
    }

    private static Slice pair(long first, long second) {
        Slice bytes = Slices.allocate(16);
        bytes.setLong(0, first);
        bytes.setLong(8, second);
        return bytes;
    }
}
