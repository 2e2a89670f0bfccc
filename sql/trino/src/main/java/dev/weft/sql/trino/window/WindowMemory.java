package dev.weft.sql.trino.window;

import io.trino.memory.context.LocalMemoryContext;
import io.trino.operator.Operator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Books what window functions hold to their operator, which Trino does not show them. It is given back when the operator ends. */
public final class WindowMemory {
    private static final ScopedValue<List<Share>> OF_NEW_OPERATOR = ScopedValue.newInstance();

    private WindowMemory() {}

    /** One function's. It never shrinks, so that many small partitions book nothing. */
    static final class Share {
        private @Nullable LocalMemoryContext booked;
        private long bytes;

        void holdAtLeast(long needed) {
            if (needed > bytes && booked != null) {
                var _ = booked.setBytes(needed);
                bytes = needed;
            }
        }
    }

    /** Makes an operator, and ties to it the shares that its functions take meanwhile. */
    public static Operator of(ScopedValue.CallableOp<Operator, Throwable> creation) throws Throwable {
        List<Share> shares = new ArrayList<>();
        Operator operator = ScopedValue.where(OF_NEW_OPERATOR, shares).call(creation);
        for (Share share : shares) {
            share.booked = operator.getOperatorContext()
                    .aggregateUserMemoryContext()
                    .newLocalMemoryContext(WindowMemory.class.getSimpleName());
        }
        return operator;
    }

    static Share newShare() {
        var share = new Share();
        OF_NEW_OPERATOR.get().add(share);
        return share;
    }
}
