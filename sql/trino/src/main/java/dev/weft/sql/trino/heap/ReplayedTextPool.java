package dev.weft.sql.trino.heap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Throwables;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.tpch.Distributions;
import io.trino.tpch.RandomInt;
import io.trino.tpch.TextPool;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * The text from which the catalog {@code tpch} takes its comments. The library would hold all its 300 MB, for which a small
 * node has no room. This keeps 12 MB of marks from which the library can write any passage again.
 */
public final class ReplayedTextPool extends TextPool {
    /** The size of the text and its seed are both given by the TPC-H specification. */
    private static final int TEXT_BYTES = 300 << 20;

    private static final int SEED = 933_588_178;

    private static final int BYTES_BETWEEN_MARKS = 128;
    private static final int MARK_BYTES = Integer.BYTES + 1;
    private static final int SENTENCE_BYTES_MAX = 256;

    private static final Distributions WORDS = Distributions.getDefaultDistributions();

    private final int size;

    /** For the sentence that holds each marked byte: its seed, and how many of its bytes come before that one. */
    private final MemorySegment marks;

    ReplayedTextPool(int size) {
        super(0, WORDS);
        this.size = size;
        marks = Arena.ofAuto().allocate(markOf(size) + MARK_BYTES);
        int seed = SEED;
        int start = 0;
        for (int marked = 0; marked <= size; ) {
            var sentence = new Passage(seed, 1);
            for (; marked < start + sentence.length && marked <= size; marked += BYTES_BETWEEN_MARKS) {
                marks.set(JAVA_INT_UNALIGNED, markOf(marked), seed);
                marks.set(JAVA_BYTE, markOf(marked) + Integer.BYTES, (byte) (marked - start));
            }
            start += sentence.length;
            seed = sentence.nextSeed;
        }
    }

    /** From now on the library gets its text from this class. */
    public static void install() {
        Object holder = TextPool.getDefaultTextPool();
        PrivateField.<Supplier<TextPool>>of(holder.getClass(), "loader")
                .set(holder, () -> new ReplayedTextPool(TEXT_BYTES));
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public String getText(int begin, int end) {
        Objects.checkFromToIndex(begin, end, size);
        long mark = markOf(begin);
        int skipped = begin % BYTES_BETWEEN_MARKS + Byte.toUnsignedInt(marks.get(JAVA_BYTE, mark + Integer.BYTES));
        var passage = new Passage(marks.get(JAVA_INT_UNALIGNED, mark), skipped + end - begin);
        return new String(passage.bytes, skipped, end - begin, US_ASCII);
    }

    private static long markOf(int position) {
        return (long) (position / BYTES_BETWEEN_MARKS) * MARK_BYTES;
    }

    /** The fewest whole sentences from a seed that make up a length. */
    private static final class Passage {
        private static final MethodHandle NEW_BUILDER;
        private static final MethodHandle APPEND_SENTENCE;
        private static final MethodHandle LENGTH;
        private static final MethodHandle BYTES;

        static {
            try {
                var library = MethodHandles.privateLookupIn(TextPool.class, MethodHandles.lookup());
                Class<?> builder = library.findClass(TextPool.class.getName() + "$ByteArrayBuilder");
                NEW_BUILDER = library.findConstructor(builder, methodType(void.class, int.class));
                APPEND_SENTENCE = library.findStatic(
                        TextPool.class,
                        "generateSentence",
                        methodType(void.class, Distributions.class, builder, RandomInt.class));
                LENGTH = library.findGetter(builder, "length", int.class);
                BYTES = library.findGetter(builder, "bytes", byte[].class);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(
                        "This version of the TPC-H generator writes its text in another way", e);
            }
        }

        final byte[] bytes;
        final int length;
        final int nextSeed;

        Passage(int seed, int lengthMin) {
            var random = new ResumableRandom(seed);
            try {
                Object builder = NEW_BUILDER.invoke(lengthMin + SENTENCE_BYTES_MAX);
                while ((int) LENGTH.invoke(builder) < lengthMin) {
                    APPEND_SENTENCE.invoke(WORDS, builder, (RandomInt) random);
                }
                bytes = (byte[]) BYTES.invoke(builder);
                length = (int) LENGTH.invoke(builder);
            } catch (Throwable e) {
                Throwables.throwIfUnchecked(e);
                throw new IllegalStateException(e);
            }
            nextSeed = random.nextSeed;
        }
    }

    /** The library's generator, whose last number, of 31 bits, is the seed of those that follow. */
    private static final class ResumableRandom extends RandomInt {
        int nextSeed;

        ResumableRandom(int seed) {
            super(seed, Integer.MAX_VALUE);
            nextSeed = seed;
        }

        @Override
        protected long nextRand() {
            nextSeed = (int) super.nextRand();
            return nextSeed;
        }
    }
}
