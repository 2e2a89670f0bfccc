package dev.weft.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FashionMnistTest {
    /** Debian's package dataset-fashion-mnist, which {@code ./weft test} installs. */
    private static final Path DATA = Path.of("/usr/share/datasets/fashion-mnist");

    private static final int PIXELS = 28 * 28;

    @TempDir
    Path directory;

    @Test
    void reaches88PercentOnTheTestImages() throws IOException {
        LocalCluster cluster = LocalCluster.shared();
        try (Sql sql = cluster.connectToNewSchema("fashion")) {
            for (String part : new String[] {"train", "t10k"}) {
                sql.execute("CREATE TABLE %s (pixels ARRAY(REAL), kind INTEGER)".formatted(part));
                cluster.weft("load", "fashion." + part, csv(part).toString()).orThrow();
            }
            sql.execute("""
                    CREATE MODEL garments WITH (label = 'kind', hidden = ARRAY[256], batch_size = 500, learning_rate = 0.002, seed = 1)
                    AS SELECT pixels, kind FROM train
                    """);
            sql.execute("TRAIN MODEL garments FOR 600 ITERATIONS");
            sql.execute("ALTER MODEL garments SET (learning_rate = 0.0002)");
            sql.execute("TRAIN MODEL garments FOR 120 ITERATIONS");

            long correct =
                    sql.longValue("SELECT count_if(prediction = kind) FROM TABLE(predict('garments', TABLE(t10k)))");
            System.out.println("Fashion-MNIST: " + correct + " of 10,000 test images are right");
            assertThat(correct).isGreaterThanOrEqualTo(8800);
            assertThat(sql.rows("SELECT row_count, accuracy FROM TABLE(evaluate('garments', TABLE(t10k)))")
                            .getFirst())
                    .containsExactly(10_000L, correct / 10_000.0);
        }
    }

    private Path csv(String part) throws IOException {
        Path file = directory.resolve(part + ".csv");
        try (DataInputStream images = open(part + "-images-idx3-ubyte.gz", 16);
                DataInputStream labels = open(part + "-labels-idx1-ubyte.gz", 8);
                Writer out = Files.newBufferedWriter(file)) {
            out.write("pixels,kind\n");
            for (byte label : labels.readAllBytes()) {
                StringJoiner line = new StringJoiner(",", "\"[", "]\"," + label + "\n");
                for (byte pixel : images.readNBytes(PIXELS)) {
                    line.add(Integer.toString(Byte.toUnsignedInt(pixel)));
                }
                out.write(line.toString());
            }
        }
        return file;
    }

    private static DataInputStream open(String name, int headerBytes) throws IOException {
        var in = new DataInputStream(new GZIPInputStream(Files.newInputStream(DATA.resolve(name))));
        in.skipNBytes(headerBytes);
        return in;
    }
}
