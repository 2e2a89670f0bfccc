package dev.weft.sql.models.input.cells;

import static io.trino.spi.StandardErrorCode.GENERIC_USER_ERROR;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DateType.DATE;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.RealType.REAL;
import static io.trino.spi.type.UuidType.UUID;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import io.trino.spi.TrinoException;
import io.trino.spi.block.ArrayBlockBuilder;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.block.MapBlockBuilder;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.DecimalType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeOperators;
import java.math.BigDecimal;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps rows on their sides of a holdout when a column's type has changed, by hashing each value in the type that the column had. A value that this
 * type cannot hold is of a new row, and keeps its own hash.
 */
public final class Retyping {
    private static final Pattern DECIMAL = Pattern.compile("decimal\\((\\d+), ?(\\d+)\\)");

    /** Finds the type of an array's elements, or of a map's amounts. */
    private static final Pattern OF_PARTS = Pattern.compile("(?:array\\(|map\\([^,]+, ?)(.*)\\)");

    private static final Set<ScalarForm> SPELLED = EnumSet.range(ScalarForm.INTEGRAL, ScalarForm.DAY);
    private static final TypeOperators OPERATORS = new TypeOperators();
    private static final int DIGITS_OF_A_REAL = 6;
    private static final int DIGITS_OF_A_DOUBLE = 15;

    private final Map<Integer, Change> changes = new HashMap<>();

    public Retyping(Optional<Holdout> holdout, InputColumns input) {
        Map<String, String> earlier = holdout.map(Holdout::types).orElse(Map.of());
        for (int position = 0; position < input.names().size(); position++) {
            String name = input.names().get(position);
            Type now = input.types().get(position);
            String was = earlier.getOrDefault(name, now.getDisplayName());
            int column = position;
            changeOf(name, was, now).ifPresent(change -> changes.put(column, change));
        }
    }

    /** The hash that decides the side of a block's first value, in a column that had the named type when the holdout was split. */
    static long sideHash(String column, String was, Type now, Block values) {
        Cells cells = new BlockCells(now, values);
        return changeOf(column, was, now).map(change -> change.hash(cells, 0)).orElseGet(() -> cells.hash(0));
    }

    private static Optional<Change> changeOf(String column, String was, Type now) {
        if (was.equals(now.getDisplayName())
                || was.equals("unknown")
                || hashedLike(was).equals(hashedLike(now.getDisplayName()))) {
            return Optional.empty();
        }
        Matcher parts = OF_PARTS.matcher(was);
        return Optional.of(new Change(column, was, now, scalarNamed(parts.matches() ? parts.group(1) : was)));
    }

    /** The same rows, with the hashes that decide their sides. */
    public RowPage of(RowPage rows) {
        Map<Integer, IntToLongFunction> hashes = new HashMap<>();
        changes.forEach((position, change) -> hashes.put(position, row -> change.hash(rows.column(position), row)));
        return new RowPage(rows.size(), rows.columns(), hashes);
    }

    private static String hashedLike(String type) {
        return type.replaceAll("\\(\\d+(, ?\\d+)?\\)", "")
                .replaceAll("tinyint|smallint|integer", "bigint")
                .replaceAll("\\bchar\\b", "varchar");
    }

    private static Optional<Type> scalarNamed(String name) {
        Matcher decimal = DECIMAL.matcher(name);
        return decimal.matches()
                ? Optional.of(DecimalType.createDecimalType(
                        Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2))))
                : Stream.<Type>of(BIGINT, REAL, DOUBLE, VARCHAR, UUID, DATE)
                        .filter(type -> type.getDisplayName().equals(hashedLike(name)))
                        .findFirst();
    }

    /** @param scalar the earlier type of the values or of their parts, if a value can be brought back to it */
    private record Change(String column, String was, Type now, Optional<Type> scalar) {
        long hash(Cells cells, int row) {
            if (cells.isNull(row)) {
                return cells.hash(row);
            }
            Type part = scalar.orElseThrow(this::refusal);
            Type whole = switch (now) {
                case ArrayType _ -> new ArrayType(part);
                case MapType _ -> new MapType(VARCHAR, part, OPERATORS);
                default -> part;
            };
            BlockBuilder value = whole.createBlockBuilder(null, 1);
            try {
                write(cells, row, part, value);
            } catch (IllegalArgumentException | ArithmeticException | DateTimeParseException _) {
                return cells.hash(row);
            }
            return new BlockCells(whole, value.build()).hash(0);
        }

        private void write(Cells cells, int row, Type part, BlockBuilder out) {
            switch (now) {
                case ArrayType array
                when ScalarForm.of(array.getElementType()).kind() == SourceColumn.Kind.NUMBER -> {
                    double[] vector = new double[cells.length(row)];
                    cells.vector(row, vector);
                    ((ArrayBlockBuilder) out)
                            .buildEntry(elements -> Arrays.stream(vector)
                                    .forEach(element -> writeNumber(element, array.getElementType(), part, elements)));
                }
                case MapType map ->
                    ((MapBlockBuilder) out)
                            .buildEntry((keys, amounts) -> cells.terms(row, (term, amount) -> {
                                VARCHAR.writeString(keys, term);
                                writeNumber(amount, map.getValueType(), part, amounts);
                            }));
                case Type _ when SPELLED.contains(ScalarForm.of(now)) -> writeSpelled(cells.text(row), now, part, out);
                default -> throw refusal();
            }
        }

        private void writeNumber(double number, Type from, Type to, BlockBuilder out) {
            if (Double.isNaN(number)) {
                out.appendNull();
            } else {
                writeSpelled(
                        ScalarForm.plain(from.equals(REAL) ? Float.toString((float) number) : Double.toString(number)),
                        from.equals(REAL) ? REAL : DOUBLE,
                        to,
                        out);
            }
        }

        private void writeSpelled(String text, Type from, Type to, BlockBuilder out) {
            ScalarForm.of(to).write(to, text, out);
            if ((from.equals(REAL) || from.equals(DOUBLE)) && mayHaveLostDigits(text, from, to)) {
                throw refusal();
            }
        }

        /** Whether several values of the earlier type are rounded to this floating-point number. */
        private static boolean mayHaveLostDigits(String text, Type from, Type to) {
            double number = Double.parseDouble(text);
            if (to.equals(REAL) || to.equals(from) || !Double.isFinite(number)) {
                return false;
            }
            double spacing = from.equals(REAL) ? Math.ulp((float) number) : Math.ulp(number);
            if (to instanceof DecimalType decimal) {
                int digits = Math.min(decimal.getPrecision(), new BigDecimal(text).precision());
                return digits > (from.equals(REAL) ? DIGITS_OF_A_REAL : DIGITS_OF_A_DOUBLE)
                        && spacing > Math.pow(10, -decimal.getScale());
            }
            return to.equals(DOUBLE) || spacing > 1;
        }

        private TrinoException refusal() {
            return new TrinoException(
                    GENERIC_USER_ERROR,
                    "Column '%s' was %s when the holdout was split, and as %s it cannot tell which rows are held out; give it its old values and type again, or create a new model"
                            .formatted(column, was, now.getDisplayName()));
        }
    }
}
