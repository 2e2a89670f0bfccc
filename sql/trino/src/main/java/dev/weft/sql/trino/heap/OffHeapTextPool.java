package dev.weft.sql.trino.heap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.tpch.Distributions;
import io.trino.tpch.RandomInt;
import io.trino.tpch.TextPool;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.function.Supplier;

/**
 * The text from which the catalog {@code tpch} takes its comments, outside the heap. The library wants one array of
 * 300 MB for it, for which a small node that has been at work has no room. The library still writes every sentence.
 */
final class OffHeapTextPool extends TextPool {
    /** The size of the text and its seed are both given by the TPC-H specification. */
    private static final int TEXT_BYTES = 300 << 20;

    private static final long SEED = 933_588_178;

    private static final int PIECE_BYTES = 1 << 16;
    private static final int SENTENCE_BYTES_MAX = 256;

    private final MemorySegment text;

    OffHeapTextPool(int bytes) {
        super(0, Distributions.getDefaultDistributions());
        text = Arena.ofAuto().allocate(bytes);
        try {
            fill();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This version of the TPC-H generator writes its text in another way", e);
        }
    }

    /** From now on the library gets its text from this class. */
    static void install() {
        Object holder = TextPool.getDefaultTextPool();
        PrivateField.<Supplier<TextPool>>of(holder.getClass(), "loader")
                .set(holder, () -> new OffHeapTextPool(TEXT_BYTES));
    }

    private void fill() throws ReflectiveOperationException {
        Class<?> builderClass = Class.forName(TextPool.class.getName() + "$ByteArrayBuilder");
        Constructor<?> newBuilder = builderClass.getDeclaredConstructor(int.class);
        newBuilder.setAccessible(true);
        Method appendSentence = TextPool.class.getDeclaredMethod(
                "generateSentence", Distributions.class, builderClass, RandomInt.class);
        appendSentence.setAccessible(true);
        PrivateField<Integer> length = PrivateField.of(builderClass, "length");

        Object builder = newBuilder.newInstance(PIECE_BYTES + SENTENCE_BYTES_MAX);
        byte[] piece = PrivateField.<byte[]>of(builderClass, "bytes").get(builder);
        Distributions words = Distributions.getDefaultDistributions();
        var random = new RandomInt(SEED, Integer.MAX_VALUE);
        for (int filled = 0; filled < size(); filled += length.get(builder)) {
            length.set(builder, 0);
            while (length.get(builder) < PIECE_BYTES) {
                appendSentence.invoke(null, words, builder, random);
            }
            MemorySegment.copy(piece, 0, text, JAVA_BYTE, filled, Math.min(length.get(builder), size() - filled));
        }
    }

    @Override
    public int size() {
        return (int) text.byteSize();
    }

    @Override
    public String getText(int begin, int end) {
        byte[] bytes = new byte[end - begin];
        MemorySegment.copy(text, JAVA_BYTE, begin, bytes, 0, bytes.length);
        return new String(bytes, US_ASCII);
    }
}
