package dev.weft.cluster.base;

import io.airlift.log.Logger;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Listeners that cannot harm each other, or their caller, by throwing. */
public final class Listeners<T> {
    private static final Logger log = Logger.get(Listeners.class);

    private final List<Consumer<T>> listeners = new CopyOnWriteArrayList<>();

    public Registration add(Consumer<T> listener) {
        listeners.add(listener);
        return () -> listeners.remove(listener);
    }

    public void tell(T event) {
        for (Consumer<T> listener : listeners) {
            try {
                listener.accept(event);
            } catch (RuntimeException e) {
                log.error(e, "A listener failed");
            }
        }
    }
}
