package dev.weft.sql.models.matrix;

import static io.trino.spi.type.VarbinaryType.VARBINARY;

import io.airlift.slice.Slice;
import io.trino.spi.block.Block;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.type.AbstractVariableWidthType;
import io.trino.spi.type.TypeDescriptor;
import io.trino.spi.type.TypeOperatorDeclaration;
import io.trino.spi.type.TypeOperators;

/** A block of float32 values. Pages and clients hold it as bytes, in the form of {@link MatrixValues}. */
public final class MatrixType extends AbstractVariableWidthType {
    public static final String NAME = "matrix";
    public static final MatrixType MATRIX = new MatrixType();

    private static final TypeOperatorDeclaration OPERATORS = TypeOperatorDeclaration.builder(Slice.class)
            .addOperators(DEFAULT_READ_OPERATORS)
            .addOperators(DEFAULT_COMPARABLE_OPERATORS)
            .build();

    private MatrixType() {
        super(new TypeDescriptor(NAME), Slice.class);
    }

    @Override
    public String getDisplayName() {
        return NAME;
    }

    /**
     * Matrices are equal if they have the same shape and bits. The type needs an equality, or Trino could not plan a
     * join to a UNION ALL of it.
     */
    @Override
    public boolean isComparable() {
        return true;
    }

    @Override
    public TypeOperatorDeclaration getTypeOperatorDeclaration(TypeOperators typeOperators) {
        return OPERATORS;
    }

    @Override
    public Object getObjectValue(Block block, int position) {
        return VARBINARY.getObjectValue(block, position);
    }

    @Override
    public Slice getSlice(Block block, int position) {
        return VARBINARY.getSlice(block, position);
    }

    @Override
    public void writeSlice(BlockBuilder builder, Slice value) {
        VARBINARY.writeSlice(builder, value);
    }

    @Override
    public void writeSlice(BlockBuilder builder, Slice value, int offset, int length) {
        VARBINARY.writeSlice(builder, value, offset, length);
    }
}
