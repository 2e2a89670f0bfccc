package dev.weft.sql.models.matrix;

import dev.weft.sql.spi.Extension;
import io.trino.spi.Plugin;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Set;

/** Adds the type MATRIX and its functions to the engine. */
public final class MatrixExtension implements Extension, Plugin {
    @Override
    public List<Plugin> plugins() {
        return List.of(this);
    }

    @Override
    public Iterable<Type> getTypes() {
        return List.of(MatrixType.MATRIX);
    }

    @Override
    public Set<Class<?>> getFunctions() {
        return Set.of(
                MatrixFunctions.class,
                MatrixOperators.class,
                ElementFunctions.class,
                BareNulls.class,
                MatrixAggregates.Sum.class,
                MatrixAggregates.Max.class);
    }
}
