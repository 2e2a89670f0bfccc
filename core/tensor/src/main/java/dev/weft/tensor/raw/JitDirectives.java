package dev.weft.tensor.raw;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.management.JMException;
import javax.management.JMRuntimeException;
import javax.management.ObjectName;

/**
 * Steers HotSpot's two compilers around three traps, with compiler directives (JEP 165).
 *
 * <p>While C2 is busy, C1 compiles a hot method without profiling, and later once more with it. A large vector kernel
 * fits C1's limits the first time but not the second, and then never reaches C2: it runs a hundred times slower for the
 * life of the process. Without C1, the interpreter gathers the profile and the kernel goes straight to C2.
 *
 * <p>Until a kernel is compiled, the hundreds of Vector API methods that it calls are hotter than it is, and C2 would
 * spend seconds on them first. They are only ever of use inlined, which they still are.
 *
 * <p>A kernel that is inlined into its callers is compiled over and over, and may exceed C2's limits on inlining there. The
 * ways into the kernels are not inlined either: with all of them in it, the executor's loop took a second to compile, each time.
 *
 * <p>A method whose name begins with {@code loop} is taken for such a kernel.
 */
final class JitDirectives {
    private static final String NEVER_INLINED = """
            ["+dev/weft/tensor/wire/RiceCode.a*",
             "-dev/weft/tensor/product/Generated*.*",
             "-dev/weft/tensor/elementwise/Strips.*",
             "-dev/weft/tensor/elementwise/IntegerStrips.*",
             "-dev/weft/tensor/elementwise/Transcendentals.*",
             "-dev/weft/tensor/elementwise/RandomStrips.*",
             "-dev/weft/tensor/wire/Bitmaps.*Row",
             "-dev/weft/tensor/wire/Exponents.*",
             "-dev/weft/tensor/wire/TightRows.*",
             "-dev/weft/tensor/wire/ShortValues.*",
             "-dev/weft/tensor/product/Packing.copy*",
             "-dev/weft/tensor/*.loop*",
             "-dev/weft/tensor/product/NonZeroTerms.markNonZeros",
             "-dev/weft/tensor/fold/Folds.*Row",
             "-dev/weft/tensor/product/OrthogonalTiles.largest",
             "-dev/weft/tensor/product/OrthogonalTiles.scale",
             "-dev/weft/tensor/product/Products.multiply*",
             "-dev/weft/tensor/product/Products.pack*",
             "-dev/weft/tensor/product/FinishedProducts.multiply",
             "-dev/weft/tensor/product/IntegerBlocking.multiply",
             "-dev/weft/tensor/product/RoundedRows.widen",
             "-dev/weft/tensor/product/RoundedRows.round",
             "-dev/weft/tensor/product/RoundedRows.in*",
             "-dev/weft/tensor/product/OrthogonalTiles.apply",
             "-dev/weft/tensor/onednn/Primitive.run",
             "-dev/weft/tensor/elementwise/Elementwise.apply",
             "-dev/weft/tensor/fold/Folds.rows*",
             "-dev/weft/tensor/wire/MatrixCodec.encode*",
             "-dev/weft/tensor/wire/MatrixCodec.decode*",
             "-dev/weft/tensor/raw/Raw.fillVectors"]""";
    private static final String DIRECTIVE = """
            [{match: ["dev/weft/tensor/product/Generated*.*",
                      "dev/weft/tensor/*.loop*",
                      "dev/weft/tensor/elementwise/Transcendentals.*",
                      "dev/weft/tensor/elementwise/RandomStrips.*",
                      "dev/weft/tensor/fold/Fingerprint.ofRow",
                      "dev/weft/tensor/wire/ShortValues.gather",
                      "dev/weft/tensor/wire/ShortValues.scatter",
                      "dev/weft/tensor/wire/TightRows.gatherTopBytes"],
              c1: {Exclude: true}, c2: {inline: %1$s}},
             {match: ["dev/weft/*.*"], c2: {inline: %1$s}},
             {match: ["jdk/incubator/vector/*.*", "jdk/internal/vm/vector/*.*"], c2: {Exclude: true}}]
            """.formatted(NEVER_INLINED);

    private JitDirectives() {}

    static void direct() {
        try {
            addThrough(Files.createTempFile("weft-jit", ".json"));
        } catch (IOException | JMException | JMRuntimeException e) {
            System.getLogger(JitDirectives.class.getName())
                    .log(Level.WARNING, "Cannot direct the JIT, so kernels may stay slow", e);
        }
    }

    /** Returns the JVM's reply, and deletes the file. The JVM parses the arguments as one line, so the path needs quotes. */
    static Object addThrough(Path file) throws IOException, JMException {
        String quote = file.toString().contains("\"") ? "'" : "\"";
        try {
            Files.writeString(file, DIRECTIVE);
            return ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "compilerDirectivesAdd",
                            new Object[] {new String[] {quote + file + quote}},
                            new String[] {String[].class.getName()});
        } finally {
            Files.delete(file);
        }
    }
}
