package dev.weft.faults.workload;

import dev.weft.faults.client.Client;
import dev.weft.faults.client.Crew;
import dev.weft.faults.client.Gateway;
import dev.weft.faults.record.Event.Call;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Trains one definition again and again: once without faults, and then a new model in each round. */
final class Rounds {
    private final Crew crew;
    private final long seed;
    private final int nodes;
    private final Model reference;
    private final Path weights;
    private Thread trainer;
    private volatile Model current;
    private volatile boolean last;

    Rounds(Crew crew, Model reference, long seed, int nodes, Path weights) {
        this.weights = weights;
        this.crew = crew;
        this.reference = reference;
        this.seed = seed;
        this.nodes = nodes;
        current = reference;
    }

    /** The model that all others must equal. It stays, idle, through all the faults. */
    Model reference() {
        return reference;
    }

    Model current() {
        return current;
    }

    /** Reads every version in every way, with the versions shared out among the gateways. */
    void runWithoutFaults(Client client) {
        if (reference.shape().imports()) {
            Stream.of(
                            reference.create(seed + 1),
                            reference.trainBriefly(),
                            reference.export(weights),
                            reference.discard(),
                            reference.create(seed),
                            reference.importFrom(weights))
                    .forEach(client::demand);
        }
        Stream.of(
                        reference.create(seed),
                        reference.explain(nodes),
                        reference.finish(nodes),
                        reference.losses(),
                        reference.placement())
                .forEach(client::demand);
        List<List<String>> versions = client.demand(reference.versions()).rows();
        List<Gateway> gateways = crew.gateways();
        gateways.parallelStream().forEach(gateway -> {
            Client reader = crew.client(Call.REFERENCE, gateway);
            for (int index = gateways.indexOf(gateway); index < versions.size(); index += gateways.size()) {
                long version = Long.parseLong(versions.get(index).getFirst());
                Stream.of(
                                reference.blocks(version),
                                reference.predict(version),
                                reference.predictOne(reference.source(), version),
                                reference.block(version),
                                Exports.overHttp(reference, version))
                        .forEach(reader::demand);
            }
        });
    }

    /** Starts training, and returns when the first round's job has started. */
    void start() {
        Client client = crew.client("trainer");
        begin(client, reference.next());
        trainer = crew.spawn("trainer", () -> train(client));
    }

    private void train(Client client) {
        while (true) {
            Model trained = current;
            client.insist(trained.finish(nodes));
            if (last) {
                return;
            }
            crew.redefine(() -> {
                // Finish once more, since a catalog that was recovered meanwhile may have lost the job's end.
                client.insist(trained.finish(nodes));
                begin(client, trained.next());
                trained.readsOfEverything().forEach(client::insist);
                client.insist(trained.drop());
            });
        }
    }

    private void begin(Client client, Model next) {
        client.insist(next.create(seed));
        // An import whose answer was lost may have been made, but one that is confirmed is relied on. Had it been lost,
        // the round's bits would differ.
        while (next.shape().imports() && client.insist(next.versions()).rows().isEmpty()) {
            if (client.send(next.importFrom(weights)).succeeded()) {
                break;
            }
        }
        client.insist(next.start(nodes));
        current = next;
    }

    /** Makes this round the last. */
    void wrapUp() {
        last = true;
    }

    void join() {
        Crew.join(trainer);
    }
}
