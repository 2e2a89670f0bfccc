package dev.weft.training.job.records;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.training.model.Model;
import dev.weft.training.source.ClassChances;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Versions;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a model takes of the catalog. A job's commits are never refused, so the room for them is counted from its start. */
public final class ModelFootprint {
    /** More than the record of one version takes, with its key. */
    private static final int VERSION_BYTES = 800;

    /** What the count of one thinned class's rows may add to that. */
    private static final int THINNED_CLASS_BYTES = 32;

    /** Most trials have only a first round, with a job, a best version and a last one. */
    private static final int RECORDS_OF_A_TRIAL = 3;

    /** Every write that grows the catalog asks for these, and snapshots share a job's recipe until its record changes. */
    private static final LoadingCache<TrainingRecipe, Integer> RECIPE_BYTES = CacheBuilder.newBuilder()
            .weakKeys()
            .build(CacheLoader.from(recipe -> Json.write(recipe).length()));

    private ModelFootprint() {}

    /** The records that belong to a model, besides its own and its jobs'. */
    public static List<Entry> records(Snapshot snapshot, Model model) {
        return Stream.concat(
                        Versions.prefixes(model).stream().flatMap(prefix -> snapshot.scan(prefix).stream()),
                        NamedRecord.keysOf(model).stream().flatMap(key -> snapshot.get(key).stream()))
                .toList();
    }

    /** The most that the commits of active jobs will yet add to their models' records, by the models' names. */
    public static Map<String, Long> bytesToCome(Snapshot snapshot) {
        return Jobs.all(snapshot).stream()
                .filter(Job::isActive)
                .collect(Collectors.toMap(job -> job.terms().model(), job -> bytesToCome(snapshot, job), Long::sum));
    }

    static int versionBytes(ClassChances chances) {
        return VERSION_BYTES
                + THINNED_CLASS_BYTES
                        * (chances.automatic() ? 1 : chances.given().size());
    }

    private static long bytesToCome(Snapshot snapshot, Job job) {
        TrainingRecipe recipe = job.recipe().orElseThrow();
        Model model = recipe.model();
        int versionBytes = versionBytes(model.options().classChances());
        if (job.search().isPresent()) {
            long trials = job.search().get().trials().size();
            return (trials + 1) * RECORDS_OF_A_TRIAL * (RECIPE_BYTES.getUnchecked(recipe) + versionBytes);
        }
        long places =
                model.options().keepVersions() - Versions.all(snapshot, model).size();
        long iterations =
                job.terms().target().orElse(Integer.MAX_VALUE + job.terms().startVersion())
                        - Versions.latestNumber(snapshot, model);
        long versions = Math.max(
                0, Math.min(places, iterations / Math.max(1, job.terms().commitEvery())));
        // Its last version may be kept as the end of a job, besides the checkpoints.
        return RECIPE_BYTES.getUnchecked(recipe) + (versions + 1) * versionBytes;
    }
}
