package dev.weft.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.GatewayNotAnswering;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Absence;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.spi.Extension;
import dev.weft.sql.spi.web.Probe;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Answers {@code /health}, {@code /ready} and {@code /metrics}. */
public final class Monitor implements Extension {
    /** How long an answer is reused. Anyone can ask without signing in, so asking must stay cheap. */
    private static final Duration FRESH_FOR = Duration.ofMillis(250);

    private final ClusterNode cluster;
    private final PrometheusRegistry registry = new PrometheusRegistry();
    private final Supplier<Probe.Answer> standing;
    private volatile Optional<String> notServing = Optional.of("starting");
    private volatile Supplier<List<Ailment>> troubles = List::of;

    public Monitor(ClusterNode cluster) {
        this.cluster = cluster;
        this.standing = new SlowCheck<>(
                this::standingInCatalog,
                () -> cluster.self().gateway() && cluster.membership().leader().isPresent());
        JvmMetrics.builder().register(registry);
    }

    public void serving(NodeMetrics nodeMetrics) {
        registry.register(nodeMetrics);
        troubles = nodeMetrics::troubles;
        notServing = Optional.empty();
    }

    public void stopping() {
        notServing = Optional.of("stopping");
    }

    @Override
    public List<Probe> probes() {
        return List.of(
                new Probe("health", () -> text(true, "alive")),
                new Probe("ready", unlessAbsent(Suppliers.memoizeWithExpiration(this::readiness, FRESH_FOR))),
                new Probe("metrics", Suppliers.memoizeWithExpiration(this::metrics, FRESH_FOR)));
    }

    /**
     * Whether the node is ready. A gateway that has restarted can read the catalog only once it votes again, so the
     * next gateway may then be restarted.
     */
    private Probe.Answer readiness() {
        return notServing
                .or(this::troubleWithQueries)
                .map(why -> text(false, why))
                .orElseGet(standing);
    }

    private Probe.Answer standingInCatalog() {
        try {
            String self = cluster.self().id();
            boolean member = Member.in(cluster.catalog().snapshot(Member.key(self)), self)
                    .isPresent();
            return text(member, member ? "ready" : "no longer a member of the cluster");
        } catch (ClusterException e) {
            // Anyone may ask, so the reason itself is left to the log.
            return text(
                    false,
                    e.getCause() instanceof GatewayNotAnswering
                            ? "takes no part in the catalog; its log says why"
                            : "cannot reach a majority of the gateways");
        }
    }

    /**
     * Why the node should not be sent queries, if it should not. A full disk is no reason, since someone must be able
     * to drop a table.
     */
    private Optional<String> troubleWithQueries() {
        return troubles.get().stream()
                .filter(trouble -> trouble != Ailment.DISK_FULL)
                .findFirst()
                .map(Ailment::description);
    }

    /** An absence is looked up for each request, since a remembered answer would draw statements that are refused. */
    private Supplier<Probe.Answer> unlessAbsent(Supplier<Probe.Answer> readiness) {
        return () -> {
            Probe.Answer answer = readiness.get();
            return answer.ok() ? absence().map(why -> text(false, why)).orElse(answer) : answer;
        };
    }

    /** A gateway refuses statements as soon as its catalog has the announcement, which is before the verdict comes. */
    private Optional<String> absence() {
        String self = cluster.self().id();
        boolean away = cluster.membership().verdict(self).has(Ailment.AWAY)
                || (cluster.self().gateway()
                        && Absence.awaitsTheEndOf(cluster.catalog().latest(), self, cluster.bootId()));
        return away ? Optional.of(Ailment.AWAY.description()) : Optional.empty();
    }

    private Probe.Answer metrics() {
        var page = new ByteArrayOutputStream();
        try {
            PrometheusTextFormatWriter.create().write(page, registry.scrape());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Probe.Answer(true, PrometheusTextFormatWriter.CONTENT_TYPE, page.toByteArray());
    }

    private static Probe.Answer text(boolean ok, String line) {
        return new Probe.Answer(ok, "text/plain", (line + "\n").getBytes(UTF_8));
    }
}
