package dev.weft.tensor;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SPARSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.tensor.elementwise.Elementwise;
import dev.weft.tensor.fold.Fingerprint;
import dev.weft.tensor.fold.Folds;
import dev.weft.tensor.product.Products;
import dev.weft.tensor.product.Transposes;
import dev.weft.tensor.wire.MatrixCodec;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The kernels on windows of a matrix of more than 2^32 elements. It lies in a sparse file, so only those take room. */
final class HugeMatrixTest {
    private static final int SIDE = 70;
    private static final int COLS = 1 << 26;

    @Test
    void everyKernelGivesTheBitsThatItGivesOnASmallMatrix(@TempDir Path directory) throws IOException {
        try (Arena arena = Arena.ofConfined();
                FileChannel file = FileChannel.open(directory.resolve("matrix"), CREATE_NEW, SPARSE, READ, WRITE)) {
            MemorySegment memory = file.map(
                    FileChannel.MapMode.READ_WRITE, 0, Rect.of(SIDE, COLS).bytes(), arena);
            Matrix huge = new Matrix(memory, SIDE, COLS, COLS);
            Matrix in = huge.window(new Rect(Span.of(SIDE), new Span(COLS - SIDE, COLS)));
            Matrix out = huge.window(new Rect(Span.of(SIDE), new Span(COLS - 2 * SIDE, COLS - SIDE)));
            Matrix small = Samples.normal(SIDE, SIDE, 1);
            small.copyTo(in);

            kernels().forEach((name, kernel) -> {
                Matrix expected = Matrix.zeros(SIDE, SIDE);
                kernel.accept(small, expected);
                out.clear();
                kernel.accept(in, out);
                assertThat(Fingerprint.of(out, 0, 0, 0)).as(name).isEqualTo(Fingerprint.of(expected, 0, 0, 0));
            });
            in.set(SIDE - 1, SIDE - 1, Float.NaN);
            assertThat(Folds.allFinite(in)).isFalse();
        }
    }

    private static Map<String, BiConsumer<Matrix, Matrix>> kernels() {
        Map<String, BiConsumer<Matrix, Matrix>> kernels = new LinkedHashMap<>();
        for (boolean transpose : List.of(false, true)) {
            kernels.put(
                    "product " + transpose, (in, out) -> Products.multiply(in, transpose, in, transpose, out, true));
        }
        kernels.put("transpose", Transposes::copy);
        Elementwise relu = Elementwise.compile(new Formula.Unary(Formula.UnaryFunction.RELU, new Formula.Input(0)));
        kernels.put("formula", (in, out) -> relu.apply(new Matrix[] {in}, new double[0], out, 0, 0));
        kernels.put("rows", (in, out) -> Folds.rows(Fold.SUM, in, out.window(Rect.of(1, SIDE)), false));
        kernels.put("cols", (in, out) -> Folds.cols(Fold.SUM, in, out.window(Rect.of(SIDE, 1)), false));
        MemorySegment message = Samples.dirty(MatrixCodec.maxBytes(SIDE, SIDE));
        for (MatrixCodec.Effort effort : MatrixCodec.Effort.values()) {
            kernels.put("wire " + effort, (in, out) -> {
                MatrixCodec.encode(in, effort == MatrixCodec.Effort.PLAIN ? null : in, effort, message);
                MatrixCodec.decode(message, out);
            });
        }
        return kernels;
    }
}
