package dev.weft.store.transfer;

import com.google.common.collect.Lists;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.health.Duty;
import dev.weft.cluster.membership.Member;
import dev.weft.store.FileRef;
import dev.weft.store.disk.LocalCopies;
import dev.weft.store.group.CopyGroup;
import dev.weft.store.group.CopyGroup.Holder;
import dev.weft.store.group.GroupView;
import dev.weft.store.transfer.FileCalls.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** Finds a file's copies. */
public final class CopyLocator {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int FILES_PER_CALL = 10_000;

    private final ClusterNode cluster;
    private final Executor executor;
    private final GroupView view;

    public CopyLocator(ClusterNode cluster, Executor executor, LocalCopies copies, GroupView view) {
        this.cluster = cluster;
        this.executor = executor;
        this.view = view;
        cluster.rpc()
                .handle(
                        FileCalls.HAS,
                        asked -> new Files(
                                asked.files().stream().filter(copies::confirm).toList()));
        cluster.rpc().handle(FileCalls.DISCARD, file -> {
            copies.delete(file);
            return null;
        });
    }

    public List<Member> likelyHolders(FileRef file) {
        return liveHolders(file, holder -> !holder.joining());
    }

    public List<Member> bestHolders(FileRef file) {
        return cluster.membership().preferFitFor(Duty.QUERIES, likelyHolders(file));
    }

    public Map<FileRef, List<Member>> locate(Collection<FileRef> files) {
        view.refresh();
        Map<FileRef, List<Member>> located = new LinkedHashMap<>();
        files.forEach(file -> located.put(file, new ArrayList<>()));
        Map<Member, List<FileRef>> questions = new LinkedHashMap<>();
        for (FileRef file : located.keySet()) {
            for (Member holder : liveHolders(file, _ -> true)) {
                questions.computeIfAbsent(holder, _ -> new ArrayList<>()).add(file);
            }
        }
        Map<String, List<FileRef>> answers =
                FanOut.ask(questions.keySet(), Member::id, node -> heldBy(node, questions.get(node)), executor);
        for (Member node : questions.keySet()) {
            answers.getOrDefault(node.id(), List.of())
                    .forEach(file -> located.get(file).add(node));
        }
        return located;
    }

    public void discard(FileRef file) {
        FanOut.ask(
                liveHolders(file, _ -> true),
                Member::id,
                node -> cluster.rpc().call(node, FileCalls.DISCARD, file, TIMEOUT),
                executor);
    }

    private List<FileRef> heldBy(Member node, List<FileRef> files) {
        return Lists.partition(files, FILES_PER_CALL).stream()
                .flatMap(some -> cluster.rpc().call(node, FileCalls.HAS, new Files(some), TIMEOUT).files().stream())
                .toList();
    }

    private List<Member> liveHolders(FileRef file, Predicate<Holder> wanted) {
        Snapshot known = view.current();
        Snapshot snapshot = CopyGroup.in(known, file.group()).isPresent()
                ? known
                : view.atLeast(file.id().lease());
        return CopyGroup.in(snapshot, file.group()).stream()
                .flatMap(group -> group.holders().stream())
                .filter(wanted.and(holder -> cluster.membership().isAlive(holder.node())))
                .flatMap(holder -> Member.in(snapshot, holder.node()).stream())
                .toList();
    }
}
