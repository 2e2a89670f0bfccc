package dev.weft.trainer.exec;

import dev.weft.planner.task.Work;
import dev.weft.trainer.exec.Dataflow.Operation;

/** An operation of one pass. The lesser job is the more urgent. */
record Job(Pass pass, Operation operation) implements Comparable<Job> {
    long iteration() {
        return pass.firstIteration + operation.task().iteration();
    }

    Work work() {
        return operation.task().work();
    }

    @Override
    public int compareTo(Job other) {
        int order = Long.compare(iteration(), other.iteration());
        if (order == 0) {
            order = Long.compare(pass.number, other.pass.number);
        }
        return order != 0 ? order : Long.compare(operation.rank(), other.operation.rank());
    }
}
