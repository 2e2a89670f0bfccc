package dev.weft.sql.io.generate;

import static dev.weft.sql.spi.function.Arguments.optional;
import static dev.weft.sql.spi.function.Arguments.required;
import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.DoubleType.DOUBLE;

import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.function.TableFunction;
import io.trino.spi.function.table.ArgumentSpecification;
import java.util.List;
import java.util.function.Function;

/** The {@code generate_*} table functions, and their arguments. */
public final class Generators implements Extension {
    private static final ArgumentSpecification SEED = optional("SEED", BIGINT, 1L);

    @Override
    public List<TableFunction<?>> tableFunctions() {
        return List.of(
                freight(Shipments.class, Shipments::new),
                freight(Lanes.class, Lanes::new),
                freight(Customers.class, Customers::new),
                freight(Sensors.class, Sensors::new),
                examples());
    }

    private static <D extends Dataset> TableFunction<D> freight(Class<D> type, Function<Freight, D> table) {
        return new GeneratorFunction<>(
                type,
                List.of(
                        optional("SCALE", DOUBLE, 1.0),
                        SEED,
                        optional("CUSTOMERS", BIGINT, 0L),
                        optional("LANES", BIGINT, 0L),
                        optional("KEY_RISK", DOUBLE, 0.0)),
                given -> table.apply(new Freight(
                        given.get("SCALE").doubleValue(),
                        given.get("SEED").longValue(),
                        given.get("CUSTOMERS").longValue(),
                        given.get("LANES").longValue(),
                        given.get("KEY_RISK").doubleValue())));
    }

    private static TableFunction<?> examples() {
        return new GeneratorFunction<>(
                Examples.class,
                List.of(
                        required("ROWS", BIGINT),
                        optional("INPUTS", BIGINT, 256L),
                        optional("CLASSES", BIGINT, 16L),
                        optional("KEYS", BIGINT, 1_000_000L),
                        optional("FIRST_ID", BIGINT, 1L),
                        SEED),
                given -> new Examples(
                        given.get("ROWS").longValue(),
                        given.get("INPUTS").longValue(),
                        given.get("CLASSES").longValue(),
                        given.get("KEYS").longValue(),
                        given.get("FIRST_ID").longValue(),
                        given.get("SEED").longValue()));
    }
}
