package dev.weft.cluster.rpc;

import java.util.ArrayList;
import java.util.List;

/** The handler on the other node threw an exception. This one has its message, and {@link #is} tells its type. */
public final class RemoteFailure extends RpcException {
    private final List<String> types;

    /** @param types the names of the exception's class and of its superclasses */
    public RemoteFailure(List<String> types, String message) {
        super(message, null);
        this.types = List.copyOf(types);
    }

    public static RemoteFailure of(Throwable thrown) {
        if (thrown instanceof RemoteFailure passedOn) {
            return passedOn;
        }
        List<String> types = new ArrayList<>();
        for (Class<?> type = thrown.getClass(); type != Throwable.class; type = type.getSuperclass()) {
            types.add(type.getName());
        }
        return new RemoteFailure(types, thrown.getMessage() == null ? thrown.toString() : thrown.getMessage());
    }

    @Override
    public boolean peerIsRunning() {
        return true;
    }

    /** Whether the handler threw this type or a subtype. */
    public boolean is(Class<? extends Throwable> type) {
        return types.contains(type.getName());
    }

    /** The names of the exception's class and of those of its superclasses that are known. */
    public List<String> types() {
        return types;
    }
}
