package dev.weft.sql.trino.plan;

import com.google.common.util.concurrent.ListenableFuture;
import io.trino.operator.Operator;
import io.trino.operator.OperatorContext;
import io.trino.spi.Page;

/** A {@link FunctionFeed} as an operator of a task. */
record StreamingFunctionOperator(OperatorContext context, FunctionFeed feed) implements Operator {
    @Override
    public OperatorContext getOperatorContext() {
        return context;
    }

    @Override
    public ListenableFuture<Void> isBlocked() {
        return feed.isBlocked();
    }

    @Override
    public boolean needsInput() {
        return feed.needsInput();
    }

    @Override
    public void addInput(Page page) {
        feed.addInput(page);
        context.localUserMemoryContext().setBytes(feed.retainedBytes());
    }

    @Override
    public Page getOutput() {
        Page output = feed.getOutput();
        context.localUserMemoryContext().setBytes(feed.retainedBytes());
        return output;
    }

    @Override
    public void finish() {
        feed.finish();
    }

    @Override
    public boolean isFinished() {
        return feed.isFinished();
    }

    @Override
    public void close() throws Exception {
        context.localUserMemoryContext().setBytes(0);
        feed.close();
    }
}
