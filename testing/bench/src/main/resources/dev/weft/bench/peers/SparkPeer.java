import dev.ludovic.netlib.blas.BLAS;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.ml.classification.MultilayerPerceptronClassifier;
import org.apache.spark.ml.feature.LabeledPoint;
import org.apache.spark.ml.linalg.Vectors;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerJobStart;
import org.apache.spark.sql.SparkSession;

/**
 * The main job in Spark MLlib, as nearly as it can be had: its network is float64 with sigmoid layers, and its gradient
 * descent takes all rows, so it is given one batch. Arguments: cores, batch, and the layers' sizes such as 256,2048,16.
 */
public final class SparkPeer {
    private static final int WARM_UP = 2;
    private static final int TIMED = 3;

    public static void main(String[] arguments) {
        int cores = Integer.parseInt(arguments[0]);
        int batch = Integer.parseInt(arguments[1]);
        int[] sizes = Arrays.stream(arguments[2].split(",")).mapToInt(Integer::parseInt).toArray();
        SparkSession spark = SparkSession.builder()
                .master("local[" + cores + "]")
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.ui.enabled", false)
                .config("spark.log.level", "ERROR")
                .config("spark.driver.maxResultSize", 0)
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config("spark.kryoserializer.buffer.max", "2000m")
                // Weights do not compress.
                .config("spark.shuffle.compress", false)
                .config("spark.broadcast.compress", false)
                .getOrCreate();
        List<Long> starts = watchIterations(spark);
        Random random = new Random(0);
        List<LabeledPoint> rows = IntStream.range(0, batch)
                .mapToObj(row -> new LabeledPoint(
                        row % sizes[sizes.length - 1], Vectors.dense(random.doubles(sizes[0]).toArray())))
                .toList();
        new MultilayerPerceptronClassifier()
                .setLayers(sizes)
                .setSolver("gd")
                .setTol(0)
                .setBlockSize(batch / cores)
                .setMaxIter(WARM_UP + TIMED + 1)
                .fit(spark.createDataFrame(
                        new JavaSparkContext(spark.sparkContext()).parallelize(rows, cores), LabeledPoint.class));
        spark.stop();
        double[] rates = IntStream.range(WARM_UP, WARM_UP + TIMED)
                .mapToDouble(iteration -> 1e3 * batch / (starts.get(iteration + 1) - starts.get(iteration)))
                .sorted()
                .toArray();
        System.out.printf(
                Locale.ROOT,
                "%.1f samples/s (%.1f to %.1f), %s%n",
                rates[TIMED / 2],
                rates[0],
                rates[TIMED - 1],
                BLAS.getInstance().getClass().getSimpleName());
    }

    /** An iteration is one Spark job, which adds up the gradients. */
    private static List<Long> watchIterations(SparkSession spark) {
        List<Long> starts = new CopyOnWriteArrayList<>();
        spark.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onJobStart(SparkListenerJobStart job) {
                if (job.stageInfos().head().name().matches("tree.* at GradientDescent.*")) {
                    starts.add(job.time());
                }
            }
        });
        return starts;
    }
}
