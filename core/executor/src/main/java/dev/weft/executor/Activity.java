package dev.weft.executor;

import dev.weft.planner.task.Work;

/** Where a node's time goes. */
public enum Activity {
    PRODUCTS,
    ELEMENTWISE,
    PACKING,
    /** Encoding messages, and writing them to sockets. */
    SENDING,
    RECEIVING,
    FEED,
    /** The time from the moment a version is frozen until it is saved. Training goes on meanwhile. */
    COMMIT,
    /** A compute thread had nothing to do. */
    WAITING,
    /** The part of waiting, after the run's first batch, in which the node's oldest iteration was unread or not yet granted. */
    WAITING_FOR_INPUT,
    /** A compute thread had work but no processor: links, commits, queries, the collector or the kernel had it. */
    DISPLACED,
    GARBAGE_COLLECTION,
    /** In a trace, a message is being written to its socket. Its processor time counts as sending. */
    DEPARTURE,
    /** In a trace, a message is being read, from its header to its last byte. Its processor time counts as receiving. */
    ARRIVAL;

    public static Activity of(Work work) {
        return switch (work) {
            case Work.Multiply _, Work.MultiplyUnpacked _ -> PRODUCTS;
            case Work.Pack _ -> PACKING;
            case Work.Send _ -> SENDING;
            case Work.Receive _ -> RECEIVING;
            case Work.Fetch _, Work.RequestVectors _ -> FEED;
            case Work.LookUp _, Work.Scatter _, Work.MultiplySparse _ -> ELEMENTWISE;
            case Work.Compute _, Work.Aggregate _, Work.Transpose _, Work.ShiftColumns _, Work.Copy _ -> ELEMENTWISE;
            case Work.Orthogonalize _ -> ELEMENTWISE;
            case Work.AddSums _, Work.FinishSums _ -> ELEMENTWISE;
            case Work.Import _, Work.Export _, Work.Keep _, Work.ReportLoss _, Work.Predict _, Work.Await _ ->
                ELEMENTWISE;
        };
    }
}
