package dev.weft.server.admin;

import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Entry;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.sql.tables.catalog.Tables;
import dev.weft.store.FileRef;
import dev.weft.store.node.FileSearch;
import dev.weft.training.model.Models;
import dev.weft.training.version.Versions;
import java.util.ArrayList;
import java.util.List;

/**
 * What would lack files if a recovery went on from some catalog.
 *
 * @param lacking one line for each table and model
 * @param silentNodes may have those files
 */
record RecoveryCheck(List<String> lacking, List<String> silentNodes) {
    /** The one field that is read of a table or a model, since the catalog may still be in an earlier format. */
    private record Identified(String id) {}

    static RecoveryCheck of(Snapshot catalog, Rpc nodes, List<Address> gateways) {
        var search = new FileSearch(nodes, catalog, gateways);
        List<Entry> withFiles = catalog.scan("").stream()
                .filter(entry -> !entry.roots().isEmpty())
                .toList();
        search.seek(withFiles.stream().flatMap(entry -> rootsOf(entry).stream()).toList());

        // The versions of a table or a model are recorded as KIND/ID/NUMBER.
        ListMultimap<String, Entry> lackingVersionsById = ArrayListMultimap.create();
        for (Entry entry : withFiles) {
            List<String> path = Splitter.on('/').splitToList(entry.key());
            if (path.size() == 3 && !search.foundAll(rootsOf(entry))) {
                lackingVersionsById.put(path.get(1), entry);
            }
        }
        List<String> lacking = new ArrayList<>();
        for (Entry entry : catalog.scan("")) {
            boolean table = Tables.isRelationKey(entry.key());
            if (table || entry.key().startsWith(Models.PREFIX)) {
                String name = table
                        ? "table " + Tables.nameOf(entry.key())
                        : "model " + entry.key().substring(Models.PREFIX.length());
                String id = Json.read(entry.json(), Identified.class).id();
                List<Entry> versions = lackingVersionsById.get(id);
                if (!search.foundAll(rootsOf(entry))) {
                    lacking.add(name);
                } else if (!versions.isEmpty()) {
                    boolean latest = catalog.last(Versions.PREFIX + id + "/")
                            .filter(versions::contains)
                            .isPresent();
                    lacking.add("%s, in %d of its %sversions%s"
                            .formatted(
                                    name,
                                    versions.size(),
                                    table ? "earlier " : "",
                                    latest ? ", including the latest" : ""));
                }
            }
        }
        return new RecoveryCheck(
                lacking,
                search.silentNodes().stream().map(Address::toString).sorted().toList());
    }

    private static List<FileRef> rootsOf(Entry entry) {
        return entry.roots().stream().map(FileRef::parse).toList();
    }
}
