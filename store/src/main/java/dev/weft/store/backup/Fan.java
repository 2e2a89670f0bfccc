package dev.weft.store.backup;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import dev.weft.store.FileRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** Does many small things that wait, such as reading manifests, a few at a time. */
public record Fan(Executor threads) {
    private static final int AT_ONCE = 16;

    /** The results in the order of the items. No call outlives the method. */
    public <T, R> List<R> map(List<T> items, Function<T, R> call) {
        List<R> results = new ArrayList<>();
        Lists.partition(items, AT_ONCE).forEach(some -> results.addAll(allAtOnce(some, call)));
        return results;
    }

    public <T> void forEach(List<T> items, Consumer<T> call) {
        map(items, item -> {
            call.accept(item);
            return item;
        });
    }

    <T, R> List<R> allAtOnce(List<T> items, Function<T, R> call) {
        List<CompletableFuture<R>> calls = items.stream()
                .map(item -> CompletableFuture.supplyAsync(() -> call.apply(item), threads))
                .toList();
        try {
            CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new)).join();
        } catch (CompletionException e) {
            Throwables.throwIfUnchecked(Objects.requireNonNullElse(e.getCause(), e));
            throw e;
        }
        return calls.stream().map(CompletableFuture::join).toList();
    }

    /** Adds the roots to a set, and all that they lead to. It does not look under a manifest that the set has already. */
    public void walk(Collection<FileRef> roots, Function<FileRef, List<FileRef>> children, FileSet found) {
        int next = found.size();
        roots.forEach(found::add);
        while (next < found.size()) {
            List<FileRef> manifests = new ArrayList<>();
            for (; next < found.size() && manifests.size() < AT_ONCE; next++) {
                if (found.get(next).manifest()) {
                    manifests.add(found.get(next));
                }
            }
            allAtOnce(manifests, children).forEach(files -> files.forEach(found::add));
        }
    }
}
