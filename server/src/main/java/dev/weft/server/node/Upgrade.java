package dev.weft.server.node;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.weft.cluster.base.WaitLogger;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import dev.weft.cluster.catalog.Migration;
import dev.weft.sql.io.backup.BrokenRestore;
import dev.weft.sql.tables.access.AccountMigration;
import dev.weft.sql.tables.access.ProvenanceMigration;
import dev.weft.sql.tables.access.ReadersMigration;
import dev.weft.sql.tables.access.ReplacedViews;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.EarlierViews;
import dev.weft.sql.tables.catalog.ListingName;
import dev.weft.sql.tables.catalog.SchemaRepair;
import dev.weft.sql.trino.admission.NamesInQueries;
import dev.weft.training.job.records.PublishingMigration;
import dev.weft.training.job.records.UpgradedJobs;
import dev.weft.training.model.NetworkMigration;
import dev.weft.training.version.DefinitionMigration;
import java.time.Duration;
import java.util.List;

/** The steps that bring stored records to the current format, in their order. {@code UpgradeTest} tries them on each release's files. */
final class Upgrade {
    static final Migration MIGRATION = new Migration(List.of(
            Migration.toFormat(3, BrokenRestore::discard),
            Migration.toFormat(3, SchemaRepair::mendNext),
            // It reads the jobs that the upgrade will end.
            Migration.toFormat(
                    4,
                    new ProvenanceMigration(query -> NamesInQueries.of(query.sql(), query.catalog(), query.schema()))),
            Migration.toFormat(3, PublishingMigration::noteNextWithheld),
            Migration.toFormat(3, PublishingMigration::forgetNextBestLosses),
            // Every upgrade makes this step.
            UpgradedJobs::endNext,
            Migration.toFormat(3, DefinitionMigration::defineNext),
            Migration.toFormat(4, PublishingMigration::noteNextPassedOver),
            Migration.toFormat(4, PublishingMigration::handOnNextHeldOutRows),
            Migration.toFormat(4, ReplacedViews::passOnNext),
            Migration.toFormat(5, AccountMigration::identifyNext),
            Migration.toFormat(5, PublishingMigration::forgetNextBestLossesOfClassifiers),
            Migration.toFormat(5, ListingName::freeNext),
            Migration.toFormat(5, NetworkMigration::renewNext),
            Migration.toFormat(6, ReadersMigration::recordSome),
            Migration.toFormat(6, Rights::dateNextRestored),
            Migration.toFormat(6, EarlierViews::compactNext)));

    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

    private Upgrade() {}

    /** Waits for a majority of the gateways for as long as that takes, as joining the cluster does. */
    static void complete(Catalog catalog) {
        var log = new WaitLogger();
        while (true) {
            try {
                MIGRATION.bringUpToDate(catalog);
                return;
            } catch (CatalogUnavailable e) {
                log.waiting("Waiting to bring the catalog to this release's format: " + e.getMessage());
                Uninterruptibles.sleepUninterruptibly(RETRY_PAUSE);
            }
        }
    }
}
