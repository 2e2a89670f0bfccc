package dev.weft.training.job.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import dev.weft.cluster.ClusterNode;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.job.control.DriverEvent;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.records.Job;
import dev.weft.training.scoring.Validator;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class DriverTest {
    /** Events also come from the handler of a call and from the senders of grants, which go on whatever is thrown. */
    @Test
    void aDriverThatFailsHalfWayThroughAnEventMakesWayForANewOne() {
        var terms = new Job.Terms(
                "m",
                "id",
                1,
                -1,
                OptionalLong.of(10),
                Optional.empty(),
                0,
                0,
                false,
                "ada",
                "",
                "query",
                Instant.EPOCH);
        Job job = new Job(
                1,
                terms,
                0,
                false,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
        var error = new OutOfMemoryError("Java heap space");
        List<NodeProcessId> unreadable = Lists.transform(List.of(1), _ -> {
            throw error;
        });
        try (ClusterNode node = new MemoryCluster().addNode();
                Driver driver = new Driver(
                        node, null, null, Reflection.newProxy(Validator.class, (proxy, _, _) -> proxy), null, job)) {
            assertThatThrownBy(() -> driver.handle(new DriverEvent.Tick(unreadable, Map.of())))
                    .isSameAs(error);
            assertThat(driver.isClosed()).isTrue();
        }
    }
}
