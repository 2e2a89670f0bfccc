package dev.weft.server.monitor;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.sql.engine.Engine;
import dev.weft.store.Store;
import dev.weft.store.StoreStatus;
import dev.weft.trainer.job.Training;
import dev.weft.trainer.job.ledger.Job;
import dev.weft.trainer.job.ledger.Jobs;
import dev.weft.trainer.job.ledger.Schedule;
import dev.weft.trainer.job.steering.Status;
import dev.weft.trainer.version.Versions;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;

/**
 * Weft's own metrics, read when they are asked for. Only the leading gateway reports on the whole cluster, so that a sum
 * over all nodes counts nothing twice.
 */
public record Readings(
        ClusterNode cluster, Path directory, long trainingBytes, Store store, Training training, Engine engine)
        implements MultiCollector {
    @Override
    public MetricSnapshots collect() {
        var sheet = new Sheet();
        readNode(sheet);
        if (cluster.self().gateway()) {
            readGateway(sheet);
        }
        if (cluster.catalog().isLeader()) {
            Snapshot snapshot = cluster.catalog().latest();
            readMembers(sheet);
            readFiles(sheet);
            readJobs(sheet, snapshot);
            readSchedules(sheet, snapshot);
        }
        return sheet.finish();
    }

    private void readNode(Sheet sheet) {
        Member self = cluster.self();
        sheet.gauge(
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
        sheet.flag(
                "leader_known",
                "Whether this node knows of a leading gateway.",
                cluster.membership().leader().isPresent());
        sheet.gauge(
                "disk_free_bytes",
                "Room on the disk of the node's folder.",
                directory.toFile().getUsableSpace());
        sheet.gauge(
                "disk_size_bytes", "The size of that disk.", directory.toFile().getTotalSpace());
        sheet.gauge(
                "training_budget_bytes",
                "The memory that this node may spend on training.",
                self.computes() ? trainingBytes : 0);
    }

    private void readGateway(Sheet sheet) {
        sheet.flag("leader", "Whether this gateway leads.", cluster.catalog().isLeader());
        sheet.gauge(
                "catalog_revision",
                "The last change to the catalog that this gateway has.",
                cluster.catalog().latest().revision());
        Engine.StatementCounts statements = engine.statementCounts();
        sheet.gauge("statements_running", "Statements that this gateway is running.", statements.running());
        sheet.gauge("statements_queued", "Statements that wait for their turn here.", statements.queued());
        sheet.counter("statements_ended", "Statements that have ended here, well or not.", statements.ended());
        sheet.counter("statements_failed", "Statements that have failed here.", statements.failed());
    }

    private void readMembers(Sheet sheet) {
        for (Member member : cluster.membership().members()) {
            sheet.flag(
                    "member_up",
                    "Whether a member sends heartbeats.",
                    cluster.membership().isAlive(member.id()),
                    "node",
                    member.id(),
                    "machine",
                    member.machine());
        }
    }

    private void readFiles(Sheet sheet) {
        try {
            StoreStatus status = store.status();
            sheet.gauge("files", "Files of tables and models.", status.files());
            sheet.gauge("files_bytes", "Their size, counting each once.", status.bytes());
            sheet.gauge(
                    "missing_copies", "Copies that are lost, out of reach or not made yet.", status.missingCopies());
        } catch (ClusterException _) {
            // A new leader has not counted yet, and no number is better than a wrong one.
        }
    }

    private void readJobs(Sheet sheet, Snapshot snapshot) {
        List<Job> jobs = Jobs.all(snapshot);
        List<Job> active = jobs.stream().filter(Job::isActive).toList();
        sheet.gauge("jobs_active", "Training jobs that have not ended.", active.size());
        sheet.gauge(
                "job_last_failure_timestamp_seconds",
                "When a job last failed, or 0.",
                jobs.stream()
                        .flatMap(job -> job.ending().stream())
                        .filter(ending -> ending.error().isPresent())
                        .mapToLong(ending -> ending.at().getEpochSecond())
                        .max()
                        .orElse(0));
        LongFunction<Status> statuses = training.statuses();
        active.forEach(job -> readJob(sheet, snapshot, job, statuses.apply(job.id())));
    }

    private static void readJob(Sheet sheet, Snapshot snapshot, Job job, Status status) {
        String[] label = {"job_id", Long.toString(job.id())};
        sheet.flag(
                "job_stalled",
                "Whether a job is stalled; system.jobs says why.",
                status.stalledBecause().isPresent(),
                label);
        sheet.gauge("job_nodes", "How many nodes compute for a job.", status.nodes(), label);
        sheet.gauge("job_epoch", "How often a job has been laid out.", job.epoch(), label);
        sheet.gauge(
                "job_committed_version",
                "The latest version of a job's model.",
                Versions.latestNumber(snapshot, job.recipe().orElseThrow().model()),
                label);
        status.iterationMillis()
                .ifPresent(millis -> sheet.gauge(
                        "job_samples_per_second",
                        "A job's recent speed.",
                        job.terms().batchSize() * 1e3 / millis,
                        label));
    }

    private static void readSchedules(Sheet sheet, Snapshot snapshot) {
        sheet.gauge(
                "schedules_skipping",
                "Schedules whose last run was skipped; SHOW SCHEDULES says why.",
                Schedule.all(snapshot).stream()
                        .filter(schedule -> schedule.last()
                                .flatMap(Schedule.Firing::skippedBecause)
                                .isPresent())
                        .count());
    }
}
