package dev.weft.simulation.training.world;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** What one server has sent and received. */
public final class Traffic {
    public final Map<String, Long> bytesByEndpoint = new TreeMap<>();
    public long calls;
    public long bytes;

    /** A pool opens a connection whenever all those to the peer are in use. This never counts one as expired. */
    public long connections;

    private final Map<Server, Integer> idleConnections = new HashMap<>();

    void begin(Server callee) {
        calls++;
        callee.traffic.calls++;
        if (idleConnections.merge(callee, -1, Integer::sum) < 0) {
            idleConnections.put(callee, 0);
            connections++;
            callee.traffic.connections++;
        }
    }

    void end(Server callee) {
        idleConnections.merge(callee, 1, Integer::sum);
    }

    void carry(String endpoint, long count) {
        bytes += count;
        bytesByEndpoint.merge(endpoint, count, Long::sum);
    }
}
