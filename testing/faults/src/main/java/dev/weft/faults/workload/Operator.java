package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.client.Statement;
import dev.weft.faults.record.Ask;
import dev.weft.harness.Await;
import dev.weft.harness.hostile.Excess;
import dev.weft.harness.hostile.Target;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** What whoever injects the faults asks of the cluster. */
public final class Operator {
    private static final String NAME = "operator";
    private static final List<String> STRANGERS =
            IntStream.range(0, 20).mapToObj(user -> "stranger" + user).toList();
    private static final String STRANGERS_PASSWORD = "up-to-no-good";

    private final Crew crew;
    private final Client client;
    private final Rounds rounds;
    private final Table anyTable;
    private final int nodes;
    private final Path folder;

    Operator(Crew crew, Rounds rounds, Table anyTable, int nodes, Path folder) {
        this.folder = folder;
        this.crew = crew;
        this.rounds = rounds;
        this.anyTable = anyTable;
        this.nodes = nodes;
        client = crew.client(NAME);
    }

    /** Whether every gateway says that all nodes are up and no copy is missing. */
    public boolean isWell() {
        return isWellWith(nodes);
    }

    boolean isWellWith(int nodes) {
        var health = new Statement(
                Ask.HEALTH,
                "nodes",
                "SELECT count_if(alive AND health <> 'away'), count(*), coalesce(sum(missing_copies), 0) FROM system.nodes");
        var well = List.of(List.of(String.valueOf(nodes), String.valueOf(nodes), "0"));
        return crew.gateways().stream().allMatch(_ -> client.send(health).rows().equals(well));
    }

    public boolean hasCommittedSince(long time) {
        return client.send(rounds.current().versions()).rows().stream()
                .anyMatch(row -> Long.parseLong(row.get(3)) > time);
    }

    public boolean hasCatalog() {
        return client.send(aboutNodes("SHOW SCHEMAS")).succeeded();
    }

    long countFiles() {
        var count = new Statement(
                Ask.FILES,
                "nodes",
                "SELECT sum(files) FROM system.nodes WHERE computes HAVING count(files) = count(*)");
        return Await.value(
                "every node has counted its files",
                () -> Long.valueOf(client.send(count).rows().getFirst().getFirst()));
    }

    /** The machine of the leading gateway, if one is known. */
    public Optional<String> leader() {
        return client.send(aboutNodes("SELECT machine FROM system.nodes WHERE leader")).rows().stream()
                .findFirst()
                .map(List::getFirst);
    }

    /** Returns once the gateway has read the catalog. */
    public void awaitAnswerFrom(String gateway) {
        crew.client(NAME, crew.gateway(gateway)).insist(anyTable.lookup(0));
    }

    /** Returns once the node has left the cluster. */
    public void drain(String machine) {
        Statement member = aboutNodes("SELECT 1 FROM system.nodes WHERE machine = '%s'".formatted(machine));
        Await.until(machine + " is drained", () -> {
            client.send(aboutNodes("DRAIN NODE '%s' FORCE".formatted(machine)));
            return client.insist(member).rows().isEmpty();
        });
    }

    /** Returns once the node can be stopped. */
    public void announceAbsence(String machine) {
        announce("NODE", machine);
        awaitStoppable(machine);
    }

    /** Returns once the rack's nodes can be stopped. */
    public void announceAbsence(String rack, List<String> machines) {
        announce("RACK", rack);
        machines.forEach(this::awaitStoppable);
    }

    private void announce(String kind, String name) {
        client.insist(new Statement(Ask.ANNOUNCE, name, "ANNOUNCE %s '%s' AWAY FOR '10m'".formatted(kind, name)));
    }

    private void awaitStoppable(String machine) {
        Statement ready = aboutNodes(
                "SELECT 1 FROM system.nodes WHERE machine = '%s' AND health = 'away' AND stop_waits_for IS NULL"
                        .formatted(machine));
        Await.until(
                machine + " can be stopped", () -> !client.insist(ready).rows().isEmpty());
    }

    /** Gives each gateway among the machines a query that it will still be running some seconds later. */
    public void startLongReads(List<String> machines) {
        var read = new Statement(Ask.LONG_READ, anyTable.name(), """
                SELECT sum(reduce(sequence(1, 10000), id + 0e0, (s, k) -> sin(sin(sin(sin(s + k) + k) + k) + k), s -> s)) \
                FROM %s""".formatted(anyTable.name()));
        crew.gateways().stream()
                .filter(gateway -> machines.contains(gateway.name()))
                .forEach(gateway ->
                        crew.once(() -> crew.client("long-reader", gateway).send(read)));
    }

    /** Puts into the record which workers witness the catalog. */
    public void noteWitnesses() {
        client.insist(new Statement(Ask.WITNESSES, "nodes", "SELECT machine FROM system.nodes WHERE witness"));
    }

    public Transfers startTransfers(String gateway) {
        return new Transfers(crew, crew.gateway(gateway), rounds.reference(), folder.resolve(gateway));
    }

    /** Runs the action while no model is created or dropped. */
    public void withoutRedefining(Runnable action) {
        crew.withoutRedefining(action);
    }

    /** Where passwords are asked, the users who misbehave need accounts, and the right to read one table. One of them may create. */
    public void createStrangers() {
        if (crew.gateways().getFirst().login().isPresent()) {
            for (String user : STRANGERS) {
                client.insist(
                        aboutNodes("CREATE USER IF NOT EXISTS %s PASSWORD '%s'".formatted(user, STRANGERS_PASSWORD)));
                client.insist(aboutNodes("GRANT SELECT ON %s TO %s".formatted(anyTable.name(), user)));
            }
            client.insist(aboutNodes(
                    "CREATE USER IF NOT EXISTS %s PASSWORD '%s'".formatted(Excess.USER, STRANGERS_PASSWORD)));
            client.insist(aboutNodes("GRANT CREATE ON CATALOG weft TO " + Excess.USER));
        }
    }

    /** Ends the strangers' jobs, and removes all that they have made. That is no part of the record. */
    public void clearUpExcesses(String name) {
        Gateway gateway = crew.gateway(name);
        String training = "SELECT model FROM system.jobs WHERE ended_at IS NULL AND model IN (%s)";
        String models = "SELECT model FROM system.models WHERE owner = '%s'".formatted(Excess.USER);
        Await.value("what the strangers made is gone", () -> {
            gateway.query(training.formatted(models)).forEach(job -> gateway.query("STOP TRAINING " + job.getFirst()));
            gateway.query(models).forEach(model -> gateway.query("DROP MODEL " + model.getFirst()));
            return gateway.query("DROP SCHEMA IF EXISTS %s CASCADE".formatted(Excess.SCHEMA));
        });
    }

    /** What the strangers need to attack a gateway. */
    public Target target(String name) {
        Gateway gateway = crew.gateway(name);
        String join = "WITH SESSION small_queries_on_gateway = false"
                + " SELECT count(DISTINCT b.label) FROM %1$s a JOIN %1$s b ON a.id = b.id".formatted(anyTable.name());
        return gateway.login()
                .map(login ->
                        new Target(gateway.url(), login.sockets(), STRANGERS, Optional.of(STRANGERS_PASSWORD), join))
                .orElseGet(() -> Target.trusting(gateway.url(), join));
    }

    private static Statement aboutNodes(String sql) {
        return new Statement(Ask.OTHER, "nodes", sql);
    }
}
