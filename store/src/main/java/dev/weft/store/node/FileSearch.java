package dev.weft.store.node;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.weft.cluster.base.Deadline;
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

/**
 * Looks on the nodes' disks for the files that a catalog names, without a running catalog, and changes nothing. Kept
 * copies count. A file counts as found once one copy has been read whole.
 */
public final class FileSearch {
    private static final Endpoint<Question, Answer> ASK = new Endpoint<>("store.search", Question.class, Answer.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** How long a node reads before it answers with what it has so far. */
    private static final Duration READING_TIME = Duration.ofSeconds(2);

    private static final int PIECE_BYTES = 1 << 20;
    private static final int FILES_PER_CALL = 5_000;
    private static final int MANIFESTS_PER_CALL = 16;

    /** @param position up to which the first file has been read already */
    private record Question(List<FileRef> files, long position) {}

    private record Found(FileRef file, List<FileRef> children) {}

    /** @param position up to which the file after those that are done has been read */
    private record Answer(List<Found> found, int done, long position) {}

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
        serve(rpc, copies, READING_TIME);
    }

    static void serve(Rpc rpc, KeptCopies copies, Duration readingTime) {
        rpc.handle(ASK, question -> read(copies, question, Deadline.after(readingTime)));
    }

    private static Answer read(KeptCopies copies, Question question, Deadline deadline) {
        List<Found> found = new ArrayList<>();
        var piece = ByteBuffer.allocate(PIECE_BYTES);
        int done = 0;
        long position = question.position();
        do {
            FileRef file = question.files().get(done);
            ByteBuffer bytes = file.manifest()
                    ? ByteBuffer.allocate(Math.toIntExact(file.size()))
                    : piece.clear().limit((int) Math.min(piece.capacity(), file.size() - position));
            try {
                copies.readAnywhere(file, position, bytes);
                position += bytes.limit();
                if (position == file.size()) {
                    found.add(new Found(
                            file,
                            file.manifest() ? wholeChildren(ManifestCache.decode(file, bytes.flip())) : List.of()));
                }
            } catch (IOException _) {
                position = file.size();
            }
            if (position == file.size()) {
                done++;
                position = 0;
            }
        } while (done < question.files().size() && !deadline.passed());
        return new Answer(found, done, position);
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
            ask(level, this::oneHolderOf);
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

    /** The holders share the reading. */
    private List<Address> oneHolderOf(FileRef file) {
        List<Address> holders = holdersOf(file);
        return holders.isEmpty() ? holders : List.of(holders.get(Math.floorMod(file.hashCode(), holders.size())));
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
        int done = 0;
        long position = 0;
        while (done < files.size() && !silent.contains(node)) {
            var question = new Question(files.subList(done, Math.min(done + filesPerCall, files.size())), position);
            try {
                Answer answer = rpc.call(Peer.at(node), ASK, question, TIMEOUT);
                answers.addAll(answer.found());
                done += answer.done();
                position = answer.position();
            } catch (RpcException _) {
                silent.add(node);
            }
        }
        return answers;
    }
}
