package dev.weft.store.node;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.store.FileRef;
import dev.weft.store.Manifest;
import dev.weft.store.disk.KeptCopies;
import dev.weft.store.group.CopyGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Looks on the nodes' disks for the files that a catalog names, without a running catalog, and changes nothing. Kept
 * copies count. Manifests are read, and of other files only the length is checked.
 */
public final class FileSearch {
    private static final Endpoint<Question, Answer> ASK = new Endpoint<>("store.search", Question.class, Answer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final int FILES_PER_CALL = 5_000;
    private static final int MANIFESTS_PER_CALL = 16;

    private record Question(List<FileRef> files) {}

    private record Found(FileRef file, List<FileRef> children) {}

    private record Answer(List<Found> found) {}

    private final Rpc rpc;
    private final Snapshot catalog;
    private final Set<Address> nodes = new HashSet<>();
    private final Set<Address> silent = ConcurrentHashMap.newKeySet();
    private final Set<FileRef> sought = new HashSet<>();

    /** What each file lists that has been found. */
    private final Map<FileRef, List<FileRef>> found = new HashMap<>();

    /**
     * @param catalog has the members and the copy groups
     * @param furtherNodes are asked beside its members
     */
    public FileSearch(Rpc rpc, Snapshot catalog, Collection<Address> furtherNodes) {
        this.rpc = rpc;
        this.catalog = catalog;
        Member.allIn(catalog).forEach(member -> nodes.add(member.address()));
        nodes.addAll(furtherNodes);
    }

    static void serve(Rpc rpc, KeptCopies copies) {
        rpc.handle(
                ASK,
                question -> new Answer(question.files().stream()
                        .flatMap(file -> look(copies, file))
                        .toList()));
    }

    private static Stream<Found> look(KeptCopies copies, FileRef file) {
        var bytes = ByteBuffer.allocate(file.manifest() ? Math.toIntExact(file.size()) : 0);
        try {
            copies.readAnywhere(file, 0, bytes);
        } catch (IOException _) {
            return Stream.empty();
        }
        return Stream.of(
                new Found(file, file.manifest() ? wholeChildren(ManifestCache.decode(file, bytes.flip())) : List.of()));
    }

    /** An excerpt stands for history, which may have gaps. */
    private static List<FileRef> wholeChildren(Manifest manifest) {
        return IntStream.range(0, manifest.children().size())
                .filter(child -> !manifest.excerpts().containsKey(child))
                .mapToObj(manifest.children()::get)
                .toList();
    }

    /** Looks for these files, and for all that they list. */
    public void seek(Collection<FileRef> roots) {
        for (Collection<FileRef> next = roots; !next.isEmpty(); ) {
            List<FileRef> level = next.stream().filter(sought::add).toList();
            ask(level, this::holdersOf);
            ask(level, _ -> nodes);
            next = level.stream()
                    .flatMap(file -> found.getOrDefault(file, List.of()).stream())
                    .toList();
        }
    }

    /** Whether these files, which have been sought, were found with all that they list. */
    public boolean foundAll(Collection<FileRef> roots) {
        Set<FileRef> seen = new HashSet<>(roots);
        for (Deque<FileRef> left = new ArrayDeque<>(seen); !left.isEmpty(); ) {
            List<FileRef> children = found.get(left.pop());
            if (children == null) {
                return false;
            }
            children.stream().filter(seen::add).forEach(left::add);
        }
        return true;
    }

    /** The nodes that were asked and did not answer. */
    public Set<Address> silentNodes() {
        return Set.copyOf(silent);
    }

    private List<Address> holdersOf(FileRef file) {
        return CopyGroup.in(catalog, file.group()).map(CopyGroup::nodes).orElse(List.of()).stream()
                .flatMap(node -> Member.in(catalog, node).stream())
                .map(Member::address)
                .toList();
    }

    private void ask(List<FileRef> files, Function<FileRef, Collection<Address>> where) {
        for (List<FileRef> some : Lists.partition(files, 20 * FILES_PER_CALL)) {
            ListMultimap<Address, FileRef> questions = ArrayListMultimap.create();
            some.stream()
                    .filter(file -> !found.containsKey(file))
                    .forEach(file -> where.apply(file).forEach(node -> questions.put(node, file)));
            FanOut.ask(
                            questions.keySet(),
                            Function.identity(),
                            node -> ask(node, questions.get(node)),
                            Thread::startVirtualThread)
                    .values()
                    .forEach(answers -> answers.forEach(one -> found.put(one.file(), one.children())));
        }
    }

    private List<Found> ask(Address node, List<FileRef> files) {
        List<Found> answers = new ArrayList<>();
        int filesPerCall = files.stream().anyMatch(FileRef::manifest) ? MANIFESTS_PER_CALL : FILES_PER_CALL;
        for (List<FileRef> some : Lists.partition(files, filesPerCall)) {
            try {
                if (!silent.contains(node)) {
                    answers.addAll(rpc.call(Peer.at(node), ASK, new Question(some), TIMEOUT)
                            .found());
                }
            } catch (RpcException _) {
                silent.add(node);
            }
        }
        return answers;
    }
}
