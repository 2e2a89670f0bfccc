package dev.weft.server.monitor;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.DiskRoom;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Ailment;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.trino.SqlEngine;
import dev.weft.store.Store;
import dev.weft.store.StoreStatus;
import dev.weft.tensor.NativeUse;
import dev.weft.training.job.TrainingService;
import dev.weft.training.job.control.JobStatus;
import dev.weft.training.job.records.Job;
import dev.weft.training.job.records.Jobs;
import dev.weft.training.job.records.TrainingSchedule;
import dev.weft.training.model.Models;
import dev.weft.training.version.Tags;
import dev.weft.training.version.Versions;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/**
 * Weft's own metrics, read when they are asked for. Only the leading gateway reports on the whole cluster, so that a sum
 * over all nodes counts nothing twice.
 */
public record NodeMetrics(
        ClusterNode cluster,
        Path directory,
        long trainingBytes,
        Store store,
        TrainingService training,
        SqlEngine engine)
        implements MultiCollector {
    @Override
    public MetricSnapshots collect() {
        var metricsScrape = new MetricsScrape();
        readNode(metricsScrape);
        readInput(metricsScrape);
        if (cluster.self().gateway()) {
            readGateway(metricsScrape);
        }
        if (cluster.catalog().isLeader()) {
            Snapshot snapshot = cluster.catalog().latest();
            readMembers(metricsScrape);
            readFiles(metricsScrape);
            readJobs(metricsScrape, snapshot);
            readSchedules(metricsScrape, snapshot);
        }
        return metricsScrape.finish();
    }

    List<Ailment> troubles() {
        return Stream.of(engine.trouble(), cluster.diskTrouble())
                .flatMap(Optional::stream)
                .toList();
    }

    private void readNode(MetricsScrape metricsScrape) {
        Member self = cluster.self();
        metricsScrape.gauge(
                "node",
                "Which node this is.",
                1,
                "cluster",
                cluster.clusterId(),
                "node",
                self.id(),
                "machine",
                self.machine(),
                "role",
                self.gateway() ? "gateway" : "worker");
        metricsScrape.flag(
                "leader_known",
                "Whether this node knows of a leading gateway.",
                cluster.membership().leader().isPresent());
        for (Ailment trouble : List.of(Ailment.DISK_FULL, Ailment.DISK_FAILING, Ailment.QUERIES_STUCK)) {
            metricsScrape.flag(
                    "node_trouble",
                    "What keeps this node from its work.",
                    troubles().contains(trouble),
                    "trouble",
                    trouble.name().toLowerCase(Locale.ROOT));
        }
        metricsScrape.gauge(
                "disk_free_bytes",
                "Room on the disk of the node's folder, with that of the files which give way to any write.",
                freeBytes());
        metricsScrape.gauge(
                "disk_size_bytes", "The size of that disk.", directory.toFile().getTotalSpace());
        metricsScrape.gauge(
                "training_budget_bytes",
                "The memory that this node may spend on training.",
                self.computes() ? trainingBytes : 0);
        for (NativeUse use : NativeUse.values()) {
            metricsScrape.gauge(
                    "model_memory_bytes",
                    "What training and scoring hold here outside the heap.",
                    use.bytes(),
                    "use",
                    use.name().toLowerCase(Locale.ROOT));
        }
    }

    private static void readInput(MetricsScrape metricsScrape) {
        try {
            for (String line : Files.readAllLines(Path.of("/proc/self/io"))) {
                long count = Long.parseLong(line.substring(line.indexOf(' ') + 1));
                if (line.startsWith("rchar:")) {
                    metricsScrape.counter(
                            "read_bytes", "Bytes that this node has read, from files and sockets.", count);
                } else if (line.startsWith("read_bytes:")) {
                    metricsScrape.counter("disk_read_bytes", "Those that the page cache did not have.", count);
                }
            }
        } catch (IOException _) {
            // Only Linux counts them.
        }
    }

    private void readGateway(MetricsScrape metricsScrape) {
        metricsScrape.flag(
                "leader", "Whether this gateway leads.", cluster.catalog().isLeader());
        metricsScrape.gauge(
                "catalog_revision",
                "The last change to the catalog that this gateway has.",
                cluster.catalog().latest().revision());
        SqlEngine.StatementCounts statements = engine.statementCounts();
        metricsScrape.gauge("statements_running", "Statements that this gateway is running.", statements.running());
        metricsScrape.gauge("statements_queued", "Statements that wait for their turn here.", statements.queued());
        metricsScrape.counter(
                "statements_refused", "Statements turned away here for want of room.", statements.refused());
        metricsScrape.counter("statements_ended", "Statements that have ended here, well or not.", statements.ended());
        metricsScrape.counter("statements_failed", "Statements that have failed here.", statements.failed());
    }

    private void readMembers(MetricsScrape metricsScrape) {
        for (Member member : cluster.membership().members()) {
            metricsScrape.flag(
                    "member_up",
                    "Whether a member sends heartbeats.",
                    cluster.membership().isAlive(member.id()),
                    "node",
                    member.id(),
                    "machine",
                    member.machine());
        }
    }

    private void readFiles(MetricsScrape metricsScrape) {
        try {
            StoreStatus status = store.promptStatus();
            metricsScrape.gauge("files", "Files of tables and models.", status.files());
            metricsScrape.gauge("files_bytes", "Their size, counting each once.", status.bytes());
            metricsScrape.gauge(
                    "missing_copies", "Copies that are lost, out of reach or not made yet.", status.missingCopies());
            metricsScrape.gauge("lost_files", "Files of which no good copy is left.", status.lostFiles());
        } catch (ClusterException _) {
            // A new leader has not counted yet, and no number is better than a wrong one.
        }
    }

    private void readJobs(MetricsScrape metricsScrape, Snapshot snapshot) {
        List<Job> jobs = Jobs.all(snapshot);
        List<Job> active = jobs.stream().filter(Job::isActive).toList();
        metricsScrape.gauge("jobs_active", "Training jobs that have not ended.", active.size());
        metricsScrape.gauge(
                "job_last_failure_timestamp_seconds",
                "When a job last failed, or 0.",
                jobs.stream()
                        .flatMap(job -> job.ending().stream())
                        .filter(ending -> ending.error().isPresent())
                        .mapToLong(ending -> ending.at().getEpochSecond())
                        .max()
                        .orElse(0));
        metricsScrape.gauge(
                "models_withheld",
                "Models whose last result was meant to be published, and is not; system.jobs says why.",
                Models.all(snapshot).stream()
                        .filter(model -> Tags.of(snapshot, model).withholds())
                        .count());
        LongFunction<JobStatus> statuses = training.statuses();
        active.forEach(job -> readJob(metricsScrape, snapshot, job, statuses.apply(job.id())));
    }

    private static void readJob(MetricsScrape metricsScrape, Snapshot snapshot, Job job, JobStatus status) {
        String[] label = {"job_id", Long.toString(job.id())};
        metricsScrape.flag(
                "job_stalled",
                "Whether a job is stalled; system.jobs says why.",
                status.stalledBecause().isPresent(),
                label);
        metricsScrape.gauge("job_nodes", "How many nodes compute for a job.", status.nodes(), label);
        metricsScrape.gauge("job_attempt", "How often a job has been laid out.", job.attempt(), label);
        metricsScrape.gauge(
                "job_committed_version",
                "The latest version of a job's model.",
                Versions.latestNumber(snapshot, job.recipe().orElseThrow().model()),
                label);
        status.samplesPerSecond(job.terms().batchSize())
                .ifPresent(
                        speed -> metricsScrape.gauge("job_samples_per_second", "A job's recent speed.", speed, label));
        status.stalledIn()
                .ifPresent(step -> metricsScrape.gauge(
                        "job_stalled_in", "Where a stalled job is held up.", 1, label[0], label[1], "step", step));
    }

    private static void readSchedules(MetricsScrape metricsScrape, Snapshot snapshot) {
        metricsScrape.gauge(
                "schedules_skipping",
                "Schedules whose last run was skipped; SHOW SCHEDULES says why.",
                TrainingSchedule.all(snapshot).stream()
                        .filter(schedule -> schedule.last()
                                .flatMap(TrainingSchedule.Occurrence::skippedBecause)
                                .isPresent())
                        .count());
    }

    private long freeBytes() {
        try {
            return DiskRoom.under(directory).freeBytes();
        } catch (IOException _) {
            return 0;
        }
    }
}
