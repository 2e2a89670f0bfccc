package dev.weft.cluster;

import static dev.weft.cluster.TestCluster.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Catalog;
import dev.weft.cluster.catalog.CatalogUnavailable;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only gateway goes on leading while its jury is absent, but answers nothing. */
final class AbsentJuryGatewayTest {
    @Test
    void aLongAbsenceOfMostJurorsCountsAsAnOutage(@TempDir Path root) {
        try (var cluster = new TestCluster(root, 1, 5)) {
            Catalog catalog = cluster.catalog(0);
            await(
                    "the jury",
                    () -> catalog.latest()
                            .get("cluster/jury")
                            .filter(jury -> Json.read(jury.json(), JsonNode.class)
                                            .get("seats")
                                            .size()
                                    == 5)
                            .isPresent());
            cluster.stop(1, 2, 3);
            Deadline outage = Deadline.after(Duration.ofSeconds(25));
            while (!outage.passed()) {
                assertThatThrownBy(catalog::snapshot).isInstanceOf(CatalogUnavailable.class);
            }

            assertThat(catalog.isInLongOutage()).as("queued writes give up").isTrue();
        }
    }
}
