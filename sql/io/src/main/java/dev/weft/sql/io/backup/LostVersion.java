package dev.weft.sql.io.backup;

import com.google.common.collect.Lists;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.store.Store;
import dev.weft.training.model.Model;
import dev.weft.training.model.Models;
import dev.weft.training.version.DamageProbe;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Version;
import dev.weft.training.version.Versions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * An old version that has lost every copy of some file, and that a backup can do without. It is neither its model's
 * latest, nor has it a tag. Nobody can drop such a version, so it would otherwise fail every backup until it expired.
 *
 * @param key of its record in the catalog
 * @param loss what it has lost, in words
 */
public record LostVersion(String key, String model, String loss) {
    private static final int VERSIONS_AT_ONCE = 16;

    static List<LostVersion> all(Snapshot snapshot, Store store) {
        record Old(Model model, Version version) {}
        List<Old> dispensable = Models.all(snapshot).stream()
                .flatMap(model -> {
                    Tags tags = Tags.of(snapshot, model);
                    return Versions.all(snapshot, model).reversed().stream()
                            .skip(1)
                            .filter(version -> tags.on(version.number()).isEmpty())
                            .map(version -> new Old(model, version));
                })
                .toList();
        List<LostVersion> lost = new CopyOnWriteArrayList<>();
        for (List<Old> some : Lists.partition(dispensable, VERSIONS_AT_ONCE)) {
            FanOut.run(some, old -> of(old.model(), old.version(), store).ifPresent(lost::add));
        }
        return lost;
    }

    private static Optional<LostVersion> of(Model model, Version version, Store store) {
        try {
            return DamageProbe.whatIsLost(version, store)
                    .map(loss -> new LostVersion(Versions.key(model, version.number()), model.name(), loss));
        } catch (ClusterException _) {
            // Its holders may be back, and an earlier backup may have its files. If neither, fetching them says so.
            return Optional.empty();
        }
    }
}
