package dev.weft.sql.models.input.cells;

import dev.weft.training.encoding.Holdout;
import io.airlift.slice.Slice;
import io.trino.spi.block.Block;
import io.trino.spi.function.ScalarFunction;
import io.trino.spi.function.SqlType;
import io.trino.spi.function.TypeParameter;
import io.trino.spi.type.Type;

/** Lets the system's own SQL tell the sides of a holdout as a scan does. */
public final class SideFunctions {
    private static final String SIDE_HASH = "$side_hash";
    private static final String IS_HELD_OUT = "$is_held_out";

    private SideFunctions() {}

    /** SQL for the hash of a column's value, by {@link Retyping} to the type that the column had. */
    public static String hashSql(String value, String column, String was) {
        return "\"%s\"(ARRAY[%s], '%s', '%s')"
                .formatted(SIDE_HASH, value, column.replace("'", "''"), was.replace("'", "''"));
    }

    public static String isHeldOutSql(String hash, Holdout holdout) {
        return "\"%s\"(%s, DOUBLE '%s', BIGINT '%s')".formatted(IS_HELD_OUT, hash, holdout.share(), holdout.seed());
    }

    @ScalarFunction(value = SIDE_HASH, hidden = true)
    @TypeParameter("T")
    @SqlType("bigint")
    public static long sideHash(
            @TypeParameter("T") Type type,
            @SqlType("array(T)") Block value,
            @SqlType("varchar") Slice column,
            @SqlType("varchar") Slice was) {
        return Retyping.sideHash(column.toStringUtf8(), was.toStringUtf8(), type, value);
    }

    @ScalarFunction(value = IS_HELD_OUT, hidden = true)
    @SqlType("boolean")
    public static boolean isHeldOut(
            @SqlType("bigint") long hash, @SqlType("double") double share, @SqlType("bigint") long seed) {
        return new Holdout(share, seed).takes(hash);
    }
}
